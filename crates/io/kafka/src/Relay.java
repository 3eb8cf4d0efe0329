import java.io.*;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.*;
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
 * Connects and listens as a node of Kafka does, on behalf of relay.rs.
 *
 * An order is three frames on standard input: its number, its words and its bytes. So is its outcome on standard output:
 * the number, a complaint, which is empty if all went well, and the answer. Orders are carried out side by side.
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
    static ChannelBuilder toControllers;
    /** By the name and the protocol of the brokers' listener. */
    static final ConcurrentMap<String, ChannelBuilder> toBrokers = new ConcurrentHashMap<>();
    /** The clients that no call is using, by address. Each has at most one connection. */
    static final ConcurrentMap<String, ConcurrentLinkedDeque<Selector>> idle = new ConcurrentHashMap<>();
    static volatile Thread server;
    static volatile boolean isListening;

    public static void main(String[] arguments) throws Exception {
        var input = new DataInputStream(System.in);
        var output = new DataOutputStream(new BufferedOutputStream(new FileOutputStream(FileDescriptor.out)));
        System.setOut(System.err);
        config = KafkaConfig.fromProps(Utils.loadProps(arguments[0]), false);
        listener = ListenerName.normalised(config.controllerListenerNames().get(0));
        protocol = config.effectiveListenerSecurityProtocolMap().get(listener);
        toControllers = channels(listener, protocol, config.saslMechanismControllerProtocol());
        var threads = Executors.newCachedThreadPool();
        try {
            while (true) {
                byte[] number = input.readNBytes(input.readInt());
                var words = new String(input.readNBytes(input.readInt()), StandardCharsets.UTF_8).split(" ");
                byte[] bytes = input.readNBytes(input.readInt());
                threads.execute(() -> obey(number, words, bytes, output));
            }
        } catch (IOException parentHasGone) {
            Runtime.getRuntime().halt(0);
        }
    }

    static void obey(byte[] number, String[] words, byte[] bytes, DataOutputStream output) {
        byte[] complaint = {}, answer = {};
        try {
            switch (words[0]) {
                case "call" -> answer = call(words, bytes);
                case "listen" -> listen(words[1], bytes);
                case "requests" -> answer = requests();
                default -> stopListening();
            }
        } catch (IOException error) {
            complaint = String.valueOf(error).getBytes(StandardCharsets.UTF_8);
        } catch (Throwable error) {
            error.printStackTrace();
            Runtime.getRuntime().halt(1);
        }
        synchronized (output) {
            try {
                for (var frame : new byte[][] {number, complaint, answer}) {
                    output.writeInt(frame.length);
                    output.write(frame);
                }
                output.flush();
            } catch (IOException parentHasGone) {
                Runtime.getRuntime().halt(0);
            }
        }
    }

    /** The words are `call ADDRESS LIMIT`, and for a broker also its listener's name and protocol. */
    static byte[] call(String[] words, byte[] request) throws IOException {
        var clients = idle.computeIfAbsent(words[1], address -> new ConcurrentLinkedDeque<>());
        var client = clients.poll();
        if (client == null) {
            client = selector(NetworkReceive.UNLIMITED, words.length > 3 ? toBroker(words[3], words[4]) : toControllers);
        }
        try {
            return call(client, words[1], request, Long.parseLong(words[2]));
        } finally {
            clients.push(client);
        }
    }

    static ChannelBuilder toBroker(String name, String protocolId) throws IOException {
        try {
            return toBrokers.computeIfAbsent(name + " " + protocolId, key -> channels(ListenerName.normalised(name),
                SecurityProtocol.forId(Short.parseShort(protocolId)), config.getString("sasl.mechanism.inter.broker.protocol")));
        } catch (RuntimeException error) {
            // The error's own words may quote a password.
            throw new IOException("this node's settings have no keys or login for the listener " + name);
        }
    }

    static ChannelBuilder channels(ListenerName name, SecurityProtocol security, String mechanism) {
        return ChannelBuilders.clientChannelBuilder(security, JaasContext.Type.SERVER, config, name, mechanism, Time.SYSTEM, new LogContext());
    }

    static byte[] call(Selector client, String address, byte[] request, long limitMs) throws IOException {
        client.poll(0);
        if (client.channel(address) == null) {
            client.connect(address, socket(address), Selectable.USE_DEFAULT_BUFFER_SIZE, Selectable.USE_DEFAULT_BUFFER_SIZE);
        }
        for (long began = Time.SYSTEM.hiResClockMs(); !client.isChannelReady(address); ) {
            poll(client, address, began + HANDSHAKE_LIMIT_MS);
        }
        client.send(new NetworkSend(address, ByteBufferSend.sizePrefixed(ByteBuffer.wrap(request))));
        for (long began = Time.SYSTEM.hiResClockMs(); ; ) {
            poll(client, address, began + limitMs);
            for (var receive : client.completedReceives()) {
                if (receive.source().equals(address)) {
                    return Utils.toArray(receive.payload());
                }
            }
        }
    }

    static void poll(Selector client, String address, long deadlineMs) throws IOException {
        if (Time.SYSTEM.hiResClockMs() > deadlineMs) {
            client.close(address);
            throw new IOException("no answer in time");
        }
        client.poll(20);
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
