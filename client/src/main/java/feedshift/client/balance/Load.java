package feedshift.client.balance;

/** A trial of what one more read at a gateway is likely to cost. */
public final class Load {
  private int open;
  private long sentSum;
  private double mean = 5e6;
  private long heardAt;

  public synchronized void began(long now) {
    open++;
    sentSum += now;
  }

  public synchronized void ended(long sentAt, long now) {
    open--;
    sentSum -= sentAt;
    double old = mean(now);
    mean = old + (Math.min(now - sentAt, 100e6) - old) * 0.05;
    heardAt = now;
  }

  private double mean(long now) {
    return Math.max(1e6, mean / (1 + (now - heardAt) / 1e9));
  }

  public synchronized long cost(long way, long now) {
    double ms = mean(now) / 1e6;
    double ages = (open * now - sentSum) / 1e6;
    return (long) Math.min(2e9, way == 1 ? open : way == 2 ? 100 * (open + 1) * ms : way == 3 ? 100 * (ms + ages / 4 + open / 2.0) : 100 * (ms + ages / 16 + open / 4.0));
  }
}
