package dev.skald.verify.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import org.junit.jupiter.api.Test;

class NetworkTest {
  @Test
  void aOneWayCutHoldsOneDirectionUntilItHeals() throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (Network network = new Network();
        ServerSocket server = new ServerSocket(0, 1, loopback);
        Socket caller = new Socket(loopback, network.relay(0, 1, server.getLocalPort()));
        Socket callee = server.accept()) {
      caller.getOutputStream().write(1);
      assertThat(callee.getInputStream().read()).isEqualTo(1);

      network.cut(0, 1);
      caller.getOutputStream().write(2);
      callee.getOutputStream().write(3);
      assertThat(caller.getInputStream().read()).isEqualTo(3);
      callee.setSoTimeout(200);
      assertThatThrownBy(() -> callee.getInputStream().read())
          .isInstanceOf(SocketTimeoutException.class);

      network.heal();
      callee.setSoTimeout(0);
      assertThat(callee.getInputStream().read()).isEqualTo(2);
    }
  }
}
