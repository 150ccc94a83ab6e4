package feedshift.views.optional;

/** Names a cell of a view within its shard, for a gateway to ask for. */
public record CellKey(int table, long row, long column) {}
