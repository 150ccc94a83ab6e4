package feedshift.peers;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.BatchableStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.protocol.internal.util.Bytes;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The schema and clients of Cassandra: a partition for each feed, and one for each value. */
final class Cassandra implements AutoCloseable {
  /** Statements in an unlogged batch. On one node a batch may span partitions at no cost. */
  private static final int BATCH = 1000;

  private final CqlSession session;
  private final PreparedStatement insertEntry;
  private final PreparedStatement insertValue;
  private final PreparedStatement selectEntries;
  private final PreparedStatement selectValues;

  Cassandra(int port) {
    session =
        CqlSession.builder()
            .addContactPoint(new InetSocketAddress(InetAddress.getLoopbackAddress(), port))
            .withLocalDatacenter("datacenter1")
            .withConfigLoader(
                DriverConfigLoader.programmaticBuilder()
                    .withDuration(DefaultDriverOption.REQUEST_TIMEOUT, Duration.ofMinutes(2))
                    .withInt(DefaultDriverOption.CONNECTION_POOL_LOCAL_SIZE, 2)
                    .withBoolean(DefaultDriverOption.REQUEST_LOG_WARNINGS, false)
                    .withBoolean(DefaultDriverOption.METADATA_SCHEMA_ENABLED, false)
                    .build())
            .build();
    String keyspace = CassandraServer.KEYSPACE;
    String tuning =
        "compression = {'enabled': false} AND speculative_retry = 'NONE' AND read_repair = 'NONE' AND bloom_filter_fp_chance = 0.001";
    session.execute(
        "CREATE KEYSPACE "
            + keyspace
            + " WITH durable_writes = false AND replication = {'class': 'SimpleStrategy', 'replication_factor': 1}");
    session.execute(
        "CREATE TABLE "
            + keyspace
            + ".feeds (key blob, entry blob, PRIMARY KEY (key, entry)) WITH CLUSTERING ORDER BY (entry DESC) AND "
            + tuning);
    session.execute(
        "CREATE TABLE "
            + keyspace
            + ".cells (key blob PRIMARY KEY, value blob) WITH "
            + tuning
            + " AND caching = {'keys': 'ALL', 'rows_per_partition': 'ALL'}");
    insertEntry = session.prepare("INSERT INTO " + keyspace + ".feeds (key, entry) VALUES (?, ?)");
    insertValue = session.prepare("INSERT INTO " + keyspace + ".cells (key, value) VALUES (?, ?)");
    selectEntries =
        session.prepare(
            "SELECT entry FROM " + keyspace + ".feeds WHERE key = ? LIMIT " + Page.LIMIT);
    selectValues = session.prepare("SELECT key, value FROM " + keyspace + ".cells WHERE key IN ?");
  }

  PeerClient newClient() {
    return new Client();
  }

  @Override
  public void close() {
    session.close();
  }

  private final class Client implements PeerClient {
    private final List<BatchableStatement<?>> unsent = new ArrayList<>();

    @Override
    public void addEntries(byte[] feed, List<byte[]> entries) {
      ByteBuffer key = ByteBuffer.wrap(feed);
      entries.forEach(entry -> add(insertEntry, key, entry));
    }

    @Override
    public void put(byte[] key, byte[] value) {
      add(insertValue, ByteBuffer.wrap(key), value);
    }

    private void add(PreparedStatement insert, ByteBuffer key, byte[] value) {
      unsent.add(
          insert
              .boundStatementBuilder()
              .setBytesUnsafe(0, key)
              .setBytesUnsafe(1, ByteBuffer.wrap(value))
              .build());
      if (unsent.size() == BATCH) {
        sync();
      }
    }

    @Override
    public void sync() {
      if (!unsent.isEmpty()) {
        session.execute(BatchStatement.newInstance(BatchType.UNLOGGED, unsent));
        unsent.clear();
      }
    }

    @Override
    public Page newestEntries(byte[] feed) {
      Page page = new Page();
      for (Row row : session.execute(selectEntries.bind(ByteBuffer.wrap(feed)))) {
        ByteBuffer entry = Objects.requireNonNull(row.getBytesUnsafe(0));
        page.add(entry, entry.position());
      }
      return page;
    }

    @Override
    public List<byte[]> values(List<byte[]> keys) {
      List<ByteBuffer> wanted = keys.stream().map(ByteBuffer::wrap).toList();
      Map<ByteBuffer, byte[]> found = new HashMap<>();
      for (Row row : session.execute(selectValues.bind(wanted))) {
        found.put(row.getBytesUnsafe(0), Bytes.getArray(row.getBytesUnsafe(1)));
      }
      return wanted.stream()
          .map(key -> Objects.requireNonNull(found.get(key), "Cassandra has lost a value"))
          .toList();
    }
  }
}
