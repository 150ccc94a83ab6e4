package feedshift.views.optional;

/**
 * Names a cell of a view within its shard, for a gateway to ask for.
 *
 * @param row as {@link OwnerHash#PUBLIC} has it
 * @param owner whose hash has placed the row, if anyone's
 */
public record CellKey(int table, long row, long column, long owner) {}
