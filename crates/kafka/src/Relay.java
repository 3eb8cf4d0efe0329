import java.io.*;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.ArrayBlockingQueue;
import kafka.server.KafkaConfig;
import org.apache.kafka.common.message.ApiMessageType.ListenerType;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.*;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.security.JaasContext;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.common.security.authenticator.CredentialCache;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.apache.kafka.common.security.token.delegation.internals.DelegationTokenCache;
import org.apache.kafka.common.utils.*;
import org.apache.kafka.common.utils.internals.*;

/**
 * Connects and listens as a node of Kafka does for the controllers, on behalf of relay.rs.
 *
 * An order is two frames on standard input, its words and its bytes. So is its outcome on standard output: a complaint,
 * which is empty if all went well, and the answer.
 */
public class Relay {
    /** A first handshake loads many classes. */
    static final long HANDSHAKE_LIMIT_MS = 3000;
    static final long IDLE_LIMIT_MS = 60_000;
    static final int QUESTION_BYTES_MAX = 512 * 1024;

    static final ArrayBlockingQueue<byte[]> answered = new ArrayBlockingQueue<>(1024);

    static KafkaConfig config;
    static ListenerName listener;
    static SecurityProtocol protocol;
    static Selector client;
    static Thread server;
    static volatile boolean isListening;

    public static void main(String[] arguments) throws Exception {
        var input = new DataInputStream(System.in);
        var output = new DataOutputStream(new BufferedOutputStream(new FileOutputStream(FileDescriptor.out)));
        System.setOut(System.err);
        config = KafkaConfig.fromProps(Utils.loadProps(arguments[0]), false);
        listener = ListenerName.normalised(config.controllerListenerNames().get(0));
        protocol = config.effectiveListenerSecurityProtocolMap().get(listener);
        client = selector(NetworkReceive.UNLIMITED, ChannelBuilders.clientChannelBuilder(protocol, JaasContext.Type.SERVER,
            config, listener, config.saslMechanismControllerProtocol(), Time.SYSTEM, new LogContext()));
        try {
            while (true) {
                var words = new String(input.readNBytes(input.readInt()), StandardCharsets.UTF_8).split(" ");
                byte[] bytes = input.readNBytes(input.readInt()), complaint = {}, answer = {};
                try {
                    switch (words[0]) {
                        case "call" -> answer = call(words[1], bytes, Long.parseLong(words[2]));
                        case "listen" -> listen(words[1], bytes);
                        case "requests" -> answer = requests();
                        default -> stopListening();
                    }
                } catch (IOException error) {
                    complaint = String.valueOf(error).getBytes(StandardCharsets.UTF_8);
                }
                for (var frame : new byte[][] {complaint, answer}) {
                    output.writeInt(frame.length);
                    output.write(frame);
                }
                output.flush();
            }
        } catch (IOException parentHasGone) {
            Runtime.getRuntime().halt(0);
        }
    }

    static byte[] call(String address, byte[] request, long limitMs) throws IOException {
        client.poll(0);
        if (client.channel(address) == null) {
            client.connect(address, socket(address), Selectable.USE_DEFAULT_BUFFER_SIZE, Selectable.USE_DEFAULT_BUFFER_SIZE);
        }
        for (long began = Time.SYSTEM.hiResClockMs(); !client.isChannelReady(address); ) {
            poll(address, began + HANDSHAKE_LIMIT_MS);
        }
        client.send(new NetworkSend(address, ByteBufferSend.sizePrefixed(ByteBuffer.wrap(request))));
        for (long began = Time.SYSTEM.hiResClockMs(); ; ) {
            poll(address, began + limitMs);
            for (var receive : client.completedReceives()) {
                if (receive.source().equals(address)) {
                    return Utils.toArray(receive.payload());
                }
            }
        }
    }

    static void poll(String address, long deadlineMs) throws IOException {
        if (Time.SYSTEM.hiResClockMs() > deadlineMs) {
            client.close(address);
            throw new IOException("no answer in time");
        }
        client.poll(50);
        var state = client.disconnected().get(address);
        if (state != null) {
            throw new IOException(state.exception() == null ? "disconnected at " + state.state() : state.exception().getMessage());
        }
    }

    static void listen(String address, byte[] answer) throws Exception {
        stopListening();
        var versions = new ApiVersionsResponseData().setApiKeys(ApiVersionsResponse.filterApis(ListenerType.CONTROLLER, false, false));
        var selector = selector(QUESTION_BYTES_MAX, ChannelBuilders.serverChannelBuilder(listener, false, protocol, config,
            new CredentialCache(), new DelegationTokenCache(ScramMechanism.mechanismNames()), Time.SYSTEM, new LogContext(),
            version -> new ApiVersionsResponse(versions)));
        var port = ServerSocketChannel.open();
        try {
            port.bind(socket(address)).configureBlocking(false);
        } catch (IOException error) {
            port.close();
            selector.close();
            throw error;
        }
        isListening = true;
        server = new Thread(() -> {
            try (port; selector) {
                for (long callers = 0; isListening; ) {
                    try {
                        for (SocketChannel caller; (caller = port.accept()) != null; ) {
                            caller.configureBlocking(false);
                            selector.register("caller-" + callers++, caller);
                        }
                        selector.poll(10);
                        for (var receive : selector.completedReceives().toArray(NetworkReceive[]::new)) {
                            reply(selector, receive, answer);
                        }
                    } catch (IOException | RuntimeException error) {
                        error.printStackTrace();
                    }
                }
            } catch (IOException error) {
                error.printStackTrace();
            }
        });
        server.setDaemon(true);
        server.start();
    }

    static void reply(Selector selector, NetworkReceive receive, byte[] answer) {
        var request = receive.payload();
        if (request.remaining() >= 8 && request.getShort(0) == ApiKeys.DESCRIBE_QUORUM.id) {
            answered.offer(Utils.toArray(request, Math.min(request.remaining(), 1024)));
            var frame = ByteBuffer.allocate(4 + answer.length).putInt(request.getInt(4)).put(answer).flip();
            selector.send(new NetworkSend(receive.source(), ByteBufferSend.sizePrefixed(frame)));
        } else {
            selector.close(receive.source());
        }
    }

    static byte[] requests() throws IOException {
        if (!isListening) {
            throw new IOException("it no longer listens");
        }
        var frames = new ByteArrayOutputStream();
        for (byte[] request; (request = answered.poll()) != null; frames.write(request)) {
            new DataOutputStream(frames).writeInt(request.length);
        }
        return frames.toByteArray();
    }

    static void stopListening() throws InterruptedException {
        isListening = false;
        if (server != null) {
            server.join();
        }
        answered.clear();
    }

    static Selector selector(int bytesMax, ChannelBuilder channels) {
        return new Selector(bytesMax, IDLE_LIMIT_MS, new Metrics(), Time.SYSTEM, "relay", java.util.Map.of(), false, channels, new LogContext());
    }

    static InetSocketAddress socket(String address) throws IOException {
        var socket = new InetSocketAddress(Utils.getHost(address), Utils.getPort(address));
        if (socket.isUnresolved()) {
            throw new IOException("the name is unknown");
        }
        return socket;
    }
}
