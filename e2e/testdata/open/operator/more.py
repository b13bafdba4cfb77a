"""A real S3 server, and TCP proxies that can be cut."""
import functools, socket
from lib import *
from rig import model, process, chain, start, job, end, element, extensions, timer, call, flow, for_each, signal_named, on_signal
import lib

GATEWAY = os.environ.get("VERSITYGW", ".clients/versitygw")
def port(): return PORT + 3 * next(lib._slots)


def s3():
    """Starts the Versity gateway with the bucket backups, and returns its port."""
    os.makedirs(ROOT + "/s3/backups")
    p = port()
    spawn([GATEWAY, "--access", "ada", "--secret", "sesame", "--port", f"127.0.0.1:{p}", "--quiet", "posix", ROOT + "/s3"], ROOT + "/s3.log")
    until(20, lambda: socket.socket().connect_ex(("127.0.0.1", p)) == 0) or give_up("no S3 server")
    os.environ.update(AWS_ENDPOINT_URL=f"http://127.0.0.1:{p}", AWS_REGION="us-east-1", AWS_ACCESS_KEY_ID="ada", AWS_SECRET_ACCESS_KEY="sesame")
    return p


class Proxy:
    """held(connection) says whether its bytes wait. A connection has `opened`, and `who()`, which is identify's result for its client's port."""

    def __init__(self, to, identify=lambda _: None):
        self.to, self.port, self.identify, self.held, self.refuses, self.delay = to, port(), identify, lambda c: False, False, 0
        self.server = socket.create_server(("127.0.0.1", self.port), backlog=512)
        self.env = {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{self.port}"}
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            a, (_, source) = self.server.accept()
            threading.Thread(target=self.serve, args=(a, source), daemon=True).start()

    def serve(self, a, source):
        c = type("Connection", (), {"opened": time.time(), "who": functools.cache(lambda: self.identify(source))})
        try:
            b = socket.create_connection(("127.0.0.1", self.to))
        except OSError:
            return a.close()
        def pump(x, y, delayed):
            try:
                y.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                while (data := x.recv(1 << 18)) and not self.refuses:
                    while self.held(c):
                        time.sleep(0.05)
                    if delayed and self.delay:
                        time.sleep(self.delay)
                    y.sendall(data)
            except OSError:
                pass
            for s in x, y:
                try:
                    s.shutdown(socket.SHUT_RDWR)
                except OSError:
                    pass
        t = threading.Thread(target=pump, args=(b, a, False), daemon=True)
        t.start(), pump(a, b, True), t.join(), a.close(), b.close()


class Cuttable(Cluster):
    """Nodes reach each other through proxies. Those in `cut` are on the other side of a partition."""

    def __init__(self, name, *flags, nodes=3, room=None, begin=True, **kw):
        super().__init__(name, *flags, nodes=nodes, room=room, begin=False, **kw)
        self.looking, self.dialled, self.looked = threading.Lock(), {}, 0
        self.cut, self.proxies = set(), [Proxy(p + 2, self.owner) for p in self.ports]
        for i, proxy in enumerate(self.proxies):
            proxy.held = lambda c, i=i: self.cut and (c.who() in self.cut) != (i in self.cut)
        if begin:
            [self.up(i) for i in range(nodes)]
            self.must_be_ready()

    def owner(self, source):
        """Returns the node that has dialled from a port."""
        with self.looking:
            if source not in self.dialled or time.time() > self.looked + 1:
                sockets = {}
                for i, p in list(self.procs.items()):
                    listing = subprocess.run(["find", f"/proc/{p.pid}/fd", "-printf", "%l\\n"], capture_output=True, text=True).stdout
                    sockets.update({l[8:-1]: i for l in listing.split() if l.startswith("socket:")})
                self.dialled = {int(l[1][-4:], 16): sockets[l[9]] for l in map(str.split, subprocess.check_output(["cat", "/proc/net/tcp"], text=True).splitlines()) if l[9] in sockets}
                self.looked = time.time()
            return self.dialled.get(source)

    def peer(self, i): return f"127.0.0.1:{self.proxies[i].port}"
    def id_of(self, i): return next(n["id"] for n in until(10, self.describe)["nodes"] if n["peerAddress"] == self.peer(i))

    def up(self, i, *more, binary=None):
        p = self.ports[i]
        self.procs[i] = spawn(
            [binary or self.binary, "node", "--data", f"{self.dir}/data{i}", "--mark-dir", f"{self.dir}/mark{i}", "--state-dir", f"{self.dir}/state{i}",
             "--machine", f"m{i}", "--cores", str(self.cores), "--memory", "512MiB" if self.cores == 1 else "1GiB", "--listen", f"127.0.0.1:{p}", "--grpc-listen", f"127.0.0.1:{p + 1}",
             "--peer-listen", f"127.0.0.1:{p + 2}", "--advertise", self.peer(i), "--expect", str(self.founders),
             "--join", ",".join(self.peer(j) for j in range(min(3, self.founders))), *self.flags, *more], f"{self.dir}/{i}.log", self.env)


def message_named(name, key="=k"): return f'<message id="msg_{name}" name="{name}">' + extensions(f'<zeebe:subscription correlationKey="{key}"/>') + "</message>"
def catch(id, name): return element("intermediateCatchEvent", id, f'<messageEventDefinition messageRef="msg_{name}"/>')
def pmap(f, items, width=8):
    from concurrent.futures import ThreadPoolExecutor
    with ThreadPoolExecutor(width) as pool:
        return list(pool.map(f, items))
