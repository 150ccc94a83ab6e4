package feedshift.gateway.read;

import feedshift.core.config.Role;
import feedshift.gateway.hot.HotSet;
import feedshift.gateway.http.Problem;
import feedshift.gateway.http.Response;
import feedshift.gateway.node.Exchange;
import feedshift.gateway.node.GatewayNode;
import feedshift.runtime.Loop;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The loop that makes the reads' calls for several {@code Gateway}s. Calls from one loop share
 * packets and fetches of the cut, so a read comes here once it is parsed, and goes back to have its
 * JSON written.
 */
public final class ReadLoop {
  private final Loop loop;
  private final ReadContext reads;

  /** May be called on any thread. The loop may be a gateway's own. */
  public ReadLoop(
      GatewayNode node, @Nullable HotSet hotSet, Loop loop, BooleanSupplier isShortOfCpu) {
    this.loop = loop;
    reads = new ReadContext(node, hotSet, loop, isShortOfCpu);
    loop.execute(() -> node.keepWarm(loop, Role.CONTROL, Role.LOG, Role.LIST, Role.ROW));
  }

  /** Whether reads wait for their turn. Safe on any thread. */
  public boolean hasQueue() {
    return reads.admission.hasQueue();
  }

  /** Whether reads were refused for an overload in the last seconds. Safe on any thread. */
  public boolean hasShedLately() {
    return reads.admission.hasShedLately();
  }

  /** Runs work that answers the exchange or throws a {@link Problem}. Call on its loop. */
  public void run(Exchange exchange, Consumer<ReadContext> work) {
    if (exchange.loop().equals(loop)) {
      work.accept(reads);
      return;
    }
    exchange.divert(response -> sendBack(exchange, response));
    loop.execute(() -> {
      try {
        work.accept(reads);
      } catch (Problem problem) {
        exchange.fail(problem);
      }
    });
  }

  /** A page keeps a slot until it is written, so a gateway that is behind gets no more of them. */
  private void sendBack(Exchange exchange, Response response) {
    Response own = response.detached();
    boolean keepsSlot = own.writer() != null;
    if (keepsSlot) {
      reads.admission.occupySlot();
    }
    exchange
        .loop()
        .execute(() -> {
          exchange.send(own);
          if (keepsSlot) {
            reads.admission.freeSlot();
          }
        });
  }
}
