//! Whether a login may write to a topic. One that may only read gets an answer to every other question.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rdkafka::ClientContext;
use rdkafka::client::Client;

use super::description::{Question, describe};

/// Rights seldom change, and an append that is refused shows at once.
const PAUSE: Duration = Duration::from_secs(30);
/// After a refusal, or no answer.
const SHORT_PAUSE: Duration = Duration::from_secs(3);

/// What Kafka last said of a login's right to write. Its silence changes nothing.
#[derive(Default)]
pub(super) struct WriteRight {
    is_denied: AtomicBool,
    next_question: Mutex<Option<Instant>>,
}

impl WriteRight {
    /// It never waits. If the last answer is old, `ask` is run on a thread of its own, for later calls.
    pub fn is_denied(self: &Arc<Self>, ask: impl FnOnce() -> Option<bool> + Send + 'static) -> bool {
        let (now, mut next_question) = (Instant::now(), self.next_question.lock());
        if next_question.is_none_or(|due| due <= now) {
            *next_question = Some(now + SHORT_PAUSE);
            let right = Arc::clone(self);
            std::thread::spawn(move || {
                let Some(is_allowed) = ask() else { return };
                right.is_denied.store(!is_allowed, Ordering::Relaxed);
                if is_allowed {
                    *right.next_question.lock() = Some(now + PAUSE);
                }
            });
        }
        self.is_denied.load(Ordering::Relaxed)
    }
}

/// Asks Kafka, and blocks. `None` if it does not say.
pub(super) fn may_write(client: &Client<impl ClientContext>, topic: &str) -> Option<bool> {
    describe(client, topic, Question { with_rights: true, ..Question::to(None) })?.may_write
}

#[cfg(test)]
mod tests {
    use std::io::{self, Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::sync::atomic::AtomicU32;

    use tidewater_host::{Log, LogError};
    use tokio::runtime::Handle;

    use super::super::{KafkaLog, KafkaSpec};
    use super::*;

    const READ_AND_DESCRIBE: u32 = 1 << 3 | 1 << 8;
    const WRITE: u32 = 1 << 4;

    /// A broker that takes any login, and tells of one topic with these rights. The library's mock knows of neither.
    fn serve(mut stream: TcpStream, rights: &AtomicU32) -> io::Result<()> {
        let int = |number: u32| number.to_be_bytes().to_vec();
        let text = |text: &str| [&(text.len() as u16).to_be_bytes(), text.as_bytes()].concat();
        let (port, mut length) = (stream.local_addr()?.port().into(), [0; 4]);
        let mut has_logged_in = false;
        loop {
            stream.read_exact(&mut length)?;
            let mut request = vec![0; u32::from_be_bytes(length) as usize];
            stream.read_exact(&mut request)?;
            has_logged_in |= request[1] == 36;
            let body = match request[1] {
                // Versions: metadata, and the two steps of a login.
                18 => vec![0, 0, 4, 0, 3, 0, 8, 0, 8, 0, 0, 17, 0, 0, 0, 1, 0, 0, 36, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0],
                17 => [vec![0, 0], int(1), text("PLAIN")].concat(),
                36 => [vec![0, 0], text(""), int(0)].concat(),
                // Another test's client may still be trying this port, and the library crashes on an answer about a topic
                // that it did not ask for.
                _ if !has_logged_in => return Ok(()),
                _ => {
                    let broker = [int(1), int(1), text("127.0.0.1"), int(port), text("")].concat();
                    let replicas = [3, 1, 2, 3].map(int).concat();
                    let partition = [vec![0, 0], int(0), int(1), int(0), replicas.clone(), replicas, int(0)].concat();
                    let topic = [vec![0, 0], text("tidewater-updates"), vec![0], int(1), partition].concat();
                    let rights = int(rights.load(Ordering::Relaxed));
                    [int(0), broker, text("cluster"), int(1), int(1), topic, rights, int(0)].concat()
                }
            };
            stream.write_all(&[&int(4 + body.len() as u32), &request[4..8], &body].concat())?;
        }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_login_that_may_not_write_shows_before_any_append_fails_and_until_it_may() {
        static RIGHTS: AtomicU32 = AtomicU32::new(READ_AND_DESCRIBE);
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut spec: KafkaSpec = format!("kafka://{}", listener.local_addr().unwrap()).parse().unwrap();
        std::thread::spawn(move || {
            listener.incoming().flatten().for_each(|stream| drop(std::thread::spawn(|| serve(stream, &RIGHTS))));
        });
        let stray = KafkaLog::open(&spec, "stray", &Handle::current()).unwrap();
        assert!(stray.check_appends().await.is_err());
        let login = [
            ("security.protocol", "sasl_plaintext"),
            ("sasl.mechanism", "PLAIN"),
            ("sasl.username", "a"),
            ("sasl.password", "b"),
        ];
        spec.properties.extend(login.map(|(key, value)| (key.into(), value.into())));
        let log = KafkaLog::open(&spec, "updates", &Handle::current()).unwrap();
        for due in [Err(LogError::Unavailable("this login may not write to tidewater-updates".into())), Ok(())] {
            let answering = async {
                while log.check_appends().await != due {
                    tokio::time::sleep(Duration::from_millis(50)).await;
                }
            };
            tokio::time::timeout(Duration::from_secs(300), answering).await.unwrap();
            RIGHTS.fetch_or(WRITE, Ordering::Relaxed);
        }
    }
}
