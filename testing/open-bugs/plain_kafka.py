"""A Kafka that Tidewater does not run."""
from brokers import *

SETTINGS = """controller.listener.names=CONTROLLER
listener.security.protocol.map=CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT
log.cleaner.enable=false
replica.lag.time.max.ms=5000
"""


class PlainKafka(Kafka):
    """One controller and four brokers, which are Kafka's own processes and nothing else."""

    def __init__(self):
        super().__init__()
        self.controllers = [1]
        jars = subprocess.run([self.binary, "kafka", "jars"], capture_output=True, text=True, check=True).stdout.strip()
        self.java = ["java", "-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-cp", f"{jars}/*"]

    def start(self, id, *options):
        role, scheme = ("controller", "CONTROLLER") if id == 1 else ("broker", "PLAINTEXT")
        settings = self.folder / f"node-{id}.properties"
        settings.write_text(f"{SETTINGS}node.id={id}\nprocess.roles={role}\nlisteners={scheme}://127.0.0.1:{self.places[id]}\n"
                            f"controller.quorum.voters=1@127.0.0.1:{self.places[1]}\nlog.dirs={self.disk(id)}\n")
        with open(self.folder / f"node-{id}.log", "ab") as log:
            if "--new" in options:
                subprocess.run([*self.java, "kafka.tools.StorageTool", "format", "-t", "A" * 21 + "Q", "-c", settings], stdout=log, stderr=log, check=True)
            self.running[id] = subprocess.Popen([*self.java, "kafka.Kafka", settings], stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
