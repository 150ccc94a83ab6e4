package feedshift.gateway.token;

import feedshift.core.api.ViewApi;

/** A list's {@code next}: its last item, which marks a place even after the item has gone. */
public final class ListCursor {
  private ListCursor() {}

  public static String encode(ViewApi.Item last) {
    return TokenFormat.LIST_CURSOR.seal(out -> out.putVarLong(last.time()).putVarLong(last.user()));
  }

  public static ViewApi.Item decode(String token) {
    return TokenFormat.LIST_CURSOR.open(
        token, in -> new ViewApi.Item(TokenFormat.natural(in), TokenFormat.natural(in)));
  }
}
