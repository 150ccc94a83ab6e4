package feedshift.log;

import feedshift.runtime.AsyncReads;
import feedshift.runtime.Disk;
import feedshift.runtime.DiskFile;
import feedshift.runtime.Host;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Set;

/** Counts the reads of a host's files. */
final class CountedHost {
  private static final Set<Class<?>> LEADS_TO_READS =
      Set.of(Disk.class, DiskFile.class, AsyncReads.class);

  /** With it, a seek reads only its block, and not that block's index too. */
  private static final long CACHE_BYTES = 32 << 20;

  long reads;
  long bytes;

  Host around(Host host) {
    return (Host) counting(Host.class, host);
  }

  private Object counting(Class<?> type, Object target) {
    return Proxy.newProxyInstance(
        type.getClassLoader(),
        new Class<?>[] {type},
        (_, method, arguments) -> {
          if (method.getName().equals("cacheBytes")) {
            return CACHE_BYTES;
          }
          Object result;
          try {
            result = method.invoke(target, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
          if (method.getParameterCount() == 4
              && (method.getName().equals("read") || Boolean.TRUE.equals(result))) {
            reads++;
            bytes += (int) arguments[3];
          }
          return result != null && LEADS_TO_READS.contains(method.getReturnType())
              ? counting(method.getReturnType(), result)
              : result;
        });
  }
}
