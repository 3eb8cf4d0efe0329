//! A keeper may be paused between its look at a partition and its orders, and the network may hold those up too.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;

use tidewater_harness::{PATIENCE, wait_for};

use super::machines::{BROKERS, CONTROLLERS, Machines};
use super::traffic::Traffic;

/// Kafka's keys for the requests that change nothing: `Fetch`, `DescribeQuorum` and `FetchSnapshot`.
const QUESTIONS: [u8; 3] = [1, 55, 59];

/// All that the keepers order in one vacancy arrives again in the next, when the only live replica is behind.
pub fn erase_nothing(kafka: &mut Machines, traffic: &mut Traffic) {
    let [last, others @ ..] = BROKERS;
    kafka.kill(&others);
    kafka.await_in_sync(last, 1);
    kafka.kill(&[last]);
    let orders = Arc::new(Mutex::new(Vec::new()));
    let taps = CONTROLLERS.map(|id| tap(kafka.address(id), orders.clone()));
    others.iter().for_each(|&id| kafka.start_through(id, &taps));
    traffic.flows("without the last leader");
    kafka.start(&[last]);
    kafka.await_whole();
    let orders = orders.lock().unwrap().clone();

    let [sound @ .., laggard] = BROKERS;
    kafka.signal(laggard, "STOP");
    kafka.await_in_sync(sound[0], 3);
    traffic.flows("without a broker");
    kafka.kill(&sound);
    kafka.signal(laggard, "CONT");
    kafka.await_leaderless(laggard);
    for order in &orders {
        // Only the controller that leads obeys, and one that is busy may hang up.
        CONTROLLERS.into_iter().for_each(|id| drop(exchange(&kafka.address(id), order)));
    }
    kafka.start(&sound);
    kafka.await_whole();
    traffic.flows("after the late orders");
    traffic.assert_nothing_lost();
}

/// Posts the note with which `--replaces` begins, in the first version of `IncrementalAlterConfigs`.
pub fn declare_lost(kafka: &Machines, broker: u16) {
    let text = |text: &str| [&(text.len() as u16).to_be_bytes(), text.as_bytes()].concat();
    let (header, all_brokers) = ([0, 44, 0, 0, 0, 0, 0, 1, 0, 0], [0, 0, 0, 1, 4, 0, 0]);
    let setting = [&[0, 0, 0, 1][..], &text(&format!("tidewater.{broker}.lost")), &[0], &text("true")].concat();
    let body = [&header[..], &all_brokers, &setting, &[0]].concat();
    let order = [&(body.len() as u32).to_be_bytes()[..], &body].concat();
    let is_obeyed = |id| exchange(&kafka.address(id), &order).is_ok_and(|answer| answer.get(16..18) == Some(&[0, 0]));
    wait_for("the note to be posted", || CONTROLLERS.into_iter().any(is_obeyed).then_some(()));
}

/// Gives an address that leads to this controller, and keeps each order that is sent there.
fn tap(controller: String, orders: Arc<Mutex<Vec<Vec<u8>>>>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        for mut keeper in listener.incoming().flatten() {
            let (controller, orders) = (controller.clone(), orders.clone());
            thread::spawn(move || {
                let request = read_frame(&mut keeper)?;
                if !QUESTIONS.contains(&request[5]) {
                    orders.lock().unwrap().push(request.clone());
                }
                keeper.write_all(&exchange(&controller, &request)?)
            });
        }
    });
    address
}

fn exchange(controller: &str, request: &[u8]) -> io::Result<Vec<u8>> {
    let mut stream = TcpStream::connect(controller)?;
    stream.set_read_timeout(Some(PATIENCE))?;
    stream.write_all(request)?;
    read_frame(&mut stream)
}

/// With the length by which it begins.
fn read_frame(stream: &mut TcpStream) -> io::Result<Vec<u8>> {
    let mut length = [0; 4];
    stream.read_exact(&mut length)?;
    let mut body = vec![0; u32::from_be_bytes(length) as usize];
    stream.read_exact(&mut body)?;
    Ok([&length[..], &body].concat())
}
