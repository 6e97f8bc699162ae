package dev.skald.node.loop;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** How much of its cores this process has lately used. Use it on one thread. */
public final class CoreUse {
  /** The system counts a process's time in hundredths of a second. */
  private static final long SAMPLE_NANOS = 200_000_000;

  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private final int cores = Runtime.getRuntime().availableProcessors();
  private long sampledAt = System.nanoTime();
  private long sampledCpu = system.getProcessCpuTime();
  private double share;
  private double shortage;

  /** The chance that all the cores are busy at once, if each is busy independently. */
  public double shortage() {
    long now = System.nanoTime();
    if (now - sampledAt >= SAMPLE_NANOS) {
      long cpu = system.getProcessCpuTime();
      double latest = Math.clamp((cpu - sampledCpu) / (double) (now - sampledAt) / cores, 0, 1);
      share = (share + latest) / 2;
      shortage = Math.pow(share, cores);
      sampledAt = now;
      sampledCpu = cpu;
    }
    return shortage;
  }
}
