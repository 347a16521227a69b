//! A SOCKS5 proxy that notes what an observer of a client's links would see.

use std::{
    collections::BTreeMap,
    io::{self, Read, Write},
    net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

/// One TLS record.
#[derive(Clone, Copy, Debug)]
pub struct Record {
    pub server: SocketAddr,
    pub upward: bool,
    pub bytes: usize,
    pub at: Instant,
}

type Records = Arc<Mutex<Vec<Record>>>;

type Users = Arc<Mutex<BTreeMap<SocketAddr, Vec<u8>>>>;

pub struct Proxy {
    /// The name that was last given for each server.
    pub users: Users,
    pub address: SocketAddr,
    records: Records,
}

impl Proxy {
    pub fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let proxy = Self {
            address: listener.local_addr().unwrap(),
            records: Records::default(),
            users: Users::default(),
        };
        let (records, users) = (proxy.records.clone(), proxy.users.clone());
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let (records, users) = (records.clone(), users.clone());
                thread::spawn(move || tunnel(client, records, users));
            }
        });
        proxy
    }

    /// Holds every link for `pause`, in both directions.
    pub fn hold(&self, pause: Duration) {
        let _records = self.records.lock();
        thread::sleep(pause);
    }

    /// The records that pass while `work` runs.
    pub fn during(&self, work: impl FnOnce()) -> Vec<Record> {
        self.records.lock().clear();
        work();
        self.records.lock().clone()
    }
}

fn tunnel(mut client: TcpStream, records: Records, users: Users) -> io::Result<()> {
    let mut greeting = [0; 2];
    client.read_exact(&mut greeting)?;
    client.read_exact(&mut vec![0; greeting[1].into()])?;
    // Like Tor, it takes any name and password.
    client.write_all(&[5, 2])?;
    client.read_exact(&mut [0])?;
    let (user, _password) = (read_field(&mut client)?, read_field(&mut client)?);
    client.write_all(&[1, 0])?;
    let mut request = [0; 10];
    client.read_exact(&mut request)?;
    let [5, 1, 0, 1, 127, b, c, d, high, low] = request else {
        panic!("the client asked for something other than a loopback address");
    };
    let address = (Ipv4Addr::new(127, b, c, d), u16::from_be_bytes([high, low])).into();
    users.lock().insert(address, user);
    let server = TcpStream::connect(address)?;
    client.write_all(&[5, 0, 0, 1, 0, 0, 0, 0, 0, 0])?;
    thread::scope(|scope| {
        for (from, to, upward) in [(&client, &server, true), (&server, &client, false)] {
            let records = &records;
            scope.spawn(move || {
                let note = |bytes| {
                    records.lock().push(Record {
                        server: address,
                        upward,
                        bytes,
                        at: Instant::now(),
                    });
                };
                let _ = forward(from, to, note);
                to.shutdown(Shutdown::Both)
            });
        }
    });
    Ok(())
}

fn read_field(from: &mut TcpStream) -> io::Result<Vec<u8>> {
    let mut length = [0];
    from.read_exact(&mut length)?;
    let mut field = vec![0; length[0].into()];
    from.read_exact(&mut field).map(|()| field)
}

fn forward(mut from: &TcpStream, mut to: &TcpStream, note: impl Fn(usize)) -> io::Result<()> {
    to.set_nodelay(true)?;
    loop {
        let mut record = vec![0; 5];
        from.read_exact(&mut record)?;
        record.resize(5 + usize::from(u16::from_be_bytes([record[3], record[4]])), 0);
        from.read_exact(&mut record[5..])?;
        note(record.len());
        to.write_all(&record)?;
    }
}

/// The server that the most bytes went to or came from: the client's guard.
pub fn busiest(records: &[Record]) -> SocketAddr {
    let mut totals = BTreeMap::<_, usize>::new();
    for record in records {
        *totals.entry(record.server).or_default() += record.bytes;
    }
    totals.into_iter().max_by_key(|(_, bytes)| *bytes).expect("the link is silent").0
}
