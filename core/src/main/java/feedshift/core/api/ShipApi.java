package feedshift.core.api;

import feedshift.runtime.Method;

/** Calls by which a row node copies a shard's files from a sibling. */
public final class ShipApi {
  private ShipApi() {}

  /** Has a row node keep the saved files of a verified copy, whatever it merges meanwhile. */
  public static final Method<LoanQuery, Loan> LEND =
      Method.of(190, "lend", LoanQuery.class, Loan.class);

  /** For the lineage, see {@link DcState#requireLineage}. */
  public record LoanQuery(int shard, long lineage) {}

  /**
   * The files that a restart of the lender would find.
   *
   * @param sizes of each file, oldest first
   * @param mark the position that is saved with them
   * @param origins the lender's own {@link ControlApi.CopyReport#origins}
   */
  public record Loan(long id, long[] sizes, byte[] mark, int[] origins) {}

  public static final Method<PieceQuery, Piece> PIECE =
      Method.of(191, "piece", PieceQuery.class, Piece.class);

  public record PieceQuery(long loan, int file, long position, int length) {}

  /** It needs no checksum, since every byte of a row file is checked when it is read. */
  public record Piece(byte[] bytes) {}

  /** Renews a loan, or ends it. A loan that is not renewed lapses. */
  public static final Method<Renewal, Method.None> RENEW =
      Method.of(192, "renew_loan", Renewal.class, Method.None.class);

  public record Renewal(long loan, boolean isNeeded) {}
}
