package dev.skald.node.loop;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.function.LongSupplier;

/** What share of its processor time a thread or the process has lately used. Use it on one loop. */
public final class CpuShare {
  private final LongSupplier cpuNanos;
  private final int cores;
  private final long sampleNanos;
  private long sampledAt = System.nanoTime();
  private long sampledCpu;
  private double share;

  private CpuShare(LongSupplier cpuNanos, int cores, long sampleNanos) {
    this.cpuNanos = cpuNanos;
    this.cores = cores;
    this.sampleNanos = sampleNanos;
    sampledCpu = cpuNanos.getAsLong();
  }

  /** The system counts a process's time in hundredths of a second, so its samples are long. */
  public static CpuShare ofProcess() {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    return new CpuShare(
        system::getProcessCpuTime, Runtime.getRuntime().availableProcessors(), 200_000_000);
  }

  /** That of whichever thread asks. */
  static CpuShare ofThread() {
    return new CpuShare(
        ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime, 1, 20_000_000);
  }

  /** From 0 to 1. */
  double busy() {
    long now = System.nanoTime();
    if (now - sampledAt >= sampleNanos) {
      long cpu = cpuNanos.getAsLong();
      double latest = Math.clamp((cpu - sampledCpu) / (double) (now - sampledAt) / cores, 0, 1);
      share = (share + latest) / 2;
      sampledAt = now;
      sampledCpu = cpu;
    }
    return share;
  }

  /** The chance that all the cores are busy at once, if each is busy independently. */
  public double shortage() {
    return Math.pow(busy(), cores);
  }
}
