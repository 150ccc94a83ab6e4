package feedshift.cli;

import feedshift.core.ClusterConfig;
import feedshift.core.ClusterConfig.Tokens;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "tokens", description = "Changes the app and admin tokens without downtime.")
final class TokensCommand {
  @Command(description = "Makes new tokens. The present ones work until they are retired.")
  void rotate(@Mixin Target target) throws IOException {
    ClusterConfig rotated =
        target.edit(config -> {
          if (config.previous() != null) {
            throw Failure.usage(
                "apps may still use the tokens before the last rotation; run tokens retire first");
          }
          return config.withTokens(new Tokens(Secrets.next(), Secrets.next()), config.tokens());
        });
    System.out.println(
        "New tokens are in " + target.file() + ". Once every app uses them, run tokens retire.");
    Target.printHowToSpread(rotated);
  }

  @Command(description = "Stops accepting the tokens before the last rotation.")
  void retire(@Mixin Target target) throws IOException {
    ClusterConfig retired = target.edit(config -> config.withTokens(config.tokens(), null));
    System.out.println(target.file() + " now has only the current tokens.");
    Target.printHowToSpread(retired);
  }
}
