package feedshift.liststore;
import feedshift.engine.*; import feedshift.runtime.*; import feedshift.views.feeds.*; import java.util.*; import java.lang.reflect.*;
/** A study's tool: import-sized steps on one list shard, on one thread. Arguments: content or feeds, steps, keys a step. */
public class ImportSteps {
  public static void main(String[] a) throws Exception {
    boolean content=a[0].equals("content"); int steps=Integer.parseInt(a[1]), n=Integer.parseInt(a[2]);
    var pool=java.util.concurrent.Executors.newSingleThreadExecutor();
    Host host=(Host)Proxy.newProxyInstance(Host.class.getClassLoader(),new Class<?>[]{Host.class},(p,m,w)->switch(m.getName()){
      case "reserve"->new feedshift.host.os.AnonymousMapping((long)w[0]); case "heapBytes"->1L<<30; case "nanoTime"->1L; default->pool;});
    Pages pages=new Pages(host,new feedshift.core.sizing.ListBudget(12000L<<20),4); ListStore store=new ListStore(pages);
    Table counters=T("COUNTERS"), feeds=T("FEEDS");
    var r=new SplittableRandom(1); var cpu=java.lang.management.ManagementFactory.getThreadMXBean(); long[] t=new long[3]; long keys=0; long post=1;
    byte[] one={1,1}; RowWriter writer=new RowWriter(); Markers none=new Markers();
    for(int s=0;s<steps;s++){
      long[] rows=r.longs(n,0,content?12_000_000:280_000).map(k->Bytes.mix(k)>>>1).toArray(); Arrays.sort(rows);
      if(s==steps/3){Arrays.fill(t,0);keys=0;}
      long t0=cpu.getCurrentThreadCpuTime(); store.forgetBefore(Math.max(0,store.version()-3)); long t1=cpu.getCurrentThreadCpuTime(),t2;
      try(RunBuilder run=store.newRun(0,Pacer.NONE)){
        CellSink out=run.table(content?counters:feeds); long last=-1;
        for(long row:rows){ if(row==last)continue; last=row; keys++;
          if(content) out.add(row,0,one,0,2);
          else { writer.start(row,none,out); post++;
            if(r.nextInt(4)>0) writer.add(1700000000000L+post*1000,r.nextLong()>>>1,r.nextLong()>>>1,5,false);
            else {long author=r.nextLong()>>>1,time=post*1000; for(int k=0;k<3;k++){time=time-1-r.nextLong(time/2); writer.add(1700000000000L+time,r.nextLong()>>>1,author,5,false);} }
            writer.finish(); } }
        Run done=run.finish(); t2=cpu.getCurrentThreadCpuTime(); store.append(done,one);}
      t[0]+=t1-t0;t[1]+=t2-t1;t[2]+=cpu.getCurrentThreadCpuTime()-t2;}
    System.out.printf("%s: ns a key: free %d build %d append %d = %d; live %d MB, pages %d MB%n",a[0],t[0]/keys,t[1]/keys,t[2]/keys,(t[0]+t[1]+t[2])/keys,store.bytes()>>20,pages.usedBytes()>>20); System.exit(0);
  }
  static Table T(String n) throws Exception {Field f=Class.forName("feedshift.liststore.Model").getDeclaredField(n); f.setAccessible(true); return (Table)f.get(null);}
}
