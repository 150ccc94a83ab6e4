package feedshift.cli.dev;

import feedshift.cli.cluster.ClientFile;
import feedshift.cli.cluster.Credentials;
import feedshift.cli.cluster.LocalFolder;
import feedshift.cli.console.Failure;
import feedshift.cli.sizing.Secrets;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.ClusterConfig.Tokens;
import feedshift.core.config.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The data of {@code dev}, and the client file by which other commands find it. */
record DevFolder(Path dir) {
  static DevFolder open(Path dir) throws IOException {
    DevFolder folder = new DevFolder(Files.createDirectories(dir, PrivateFiles.FOLDER));
    if (!folder.isNew() && !Files.isDirectory(folder.data())) {
      throw Failure.usage(dir + " has another cluster's files, so name a new folder");
    }
    return folder;
  }

  Path data() {
    return dir.resolve("dev-data");
  }

  /** Whether no start has got as far as serving. */
  boolean isNew() {
    return !Files.exists(clientFile());
  }

  /** The tokens of the last start, if there was one, with another admin token if one is given. */
  Tokens tokens(@Nullable String adminToken) {
    Credentials kept =
        isNew()
            ? new Credentials(new Tokens(Secrets.next(), Secrets.next()), null)
            : Credentials.readBeside(clientFile());
    return new Tokens(kept.appToken(), adminToken == null ? kept.adminToken() : adminToken);
  }

  /**
   * A node's roster shuts out the tokens and ports that a later start has replaced, since it takes
   * their return for an older cluster file. Here the present start is always the one that counts.
   */
  void forgetEarlierStarts(ClusterConfig config) throws IOException {
    for (ClusterConfig.Node node : config.nodes()) {
      Files.deleteIfExists(Path.of(node.dataDir(), "roster"));
    }
  }

  void announce(ClusterConfig config) {
    new Credentials(config.tokens(), null).writeBeside(clientFile());
    ClientFile.of(config).write(clientFile());
  }

  private Path clientFile() {
    return dir.resolve(LocalFolder.CLUSTER_FILE);
  }
}
