import feedshift.host.*; import feedshift.host.client.*; import feedshift.consensus.*; import feedshift.consensus.replica.*; import feedshift.core.config.*; import feedshift.runtime.*;
import java.util.*; import java.nio.file.*; import java.time.*;
public class Wake { static volatile boolean on; static final List<Long> lat=Collections.synchronizedList(new ArrayList<>());
 static long[] use() throws Exception { long[] r=new long[2]; try(var s=Files.list(Path.of("/proc/self/task"))){ for(Path p:s.toList()){ String c=Files.readString(p.resolve("comm")); if(c.startsWith("raft")||c.startsWith("net")||c.startsWith("sync")){ var f=Files.readString(p.resolve("schedstat")).trim().split(" "); r[0]+=Long.parseLong(f[0]); r[1]+=Long.parseLong(f[2]);}}} return r; }
 public static void main(String[] a) throws Exception { Path d=Files.createTempDirectory(Path.of(a[1]),"w"); List<ClusterConfig.Node> ns=new ArrayList<>();
  for(int i=0;i<3;i++) ns.add(new ClusterConfig.Node("n"+i,Dc.EAST,List.of(Role.LOG),"127.0.0.1",7100+i,7200+i,null,d.resolve("n"+i).toString(),3,512,0));
  for(int n=0;n<3;n++){ RealHost h=new RealHost(new Layout(new ClusterConfig(1,"app","admin","secret",3,1,3,20,0,0,ns)),n); RaftGroups.markNewCluster(h.disk()); RaftGroups gs=new RaftGroups(h,64<<20);
   for(int g=0;g<3;g++){ NettyLoop l=h.newLoop("raft"+g); System.getProperties().put("loop"+n+"/"+g,l.eventLoop()); ReplicatedLog[] log={null};
    log[0]=gs.open(g,new int[]{g,(g+1)%3,(g+2)%3},l,h.disk().folder("g"+g),0,new ReplicatedLog.Listener(){ boolean lead;
     public void committed(long i,byte[] e){ if(lead&&on) lat.add(System.nanoTime()-Bytes.getLong(e,0)); }
     public void leading(boolean x){ lead=x; tick(); }
     void tick(){ if(!lead) return; byte[] e=new byte[2500]; Bytes.setLong(e,0,System.nanoTime()); log[0].append(e); l.schedule(Duration.ofNanos(on?2_500_000:500_000),this::tick);} }); } }
  Thread.sleep(9000); on=true; Thread.sleep(500); lat.clear(); long[] u=use(); Thread.sleep(6000); long[] v=use(); var s=new ArrayList<>(lat); s.sort(null); int n=s.size();
  System.out.printf("%s: %d entries/s a group, commit p50 %.2f p99 %.2f ms, %.0f us CPU and %.1f wake-ups an entry%n",a[0],n/18,s.get(n/2)/1e6,s.get(n*99/100)/1e6,(v[0]-u[0])/1e3/n,(v[1]-u[1])/(double)n);
  new ProcessBuilder("rm","-rf",d.toString()).start().waitFor(); Runtime.getRuntime().halt(0); } }
