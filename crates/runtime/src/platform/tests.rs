use shelf_net::{
    host::{FAST_BATCH_BYTES, Purpose},
    identity::ServerId,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    sync::oneshot,
    time::{Instant, timeout},
};

use super::*;
use crate::{
    Threads,
    door::{HANDSHAKES_MAX, bind},
};

fn local() -> Reach {
    Reach::direct(true)
}

fn on_a_server<F: Future<Output = ()>>(test: impl FnOnce(Machine, Host, Contact) -> F) {
    crate::run(Threads::ONE, |machine| async {
        let identity = Identity::from_seed([1; 32]);
        let listener = bind(([127, 0, 0, 1], 0).into())?;
        let contact = Contact { id: ServerId::of(&identity), address: listener.local_addr()? };
        let host = machine.listening_host(&identity, listener, local());
        Ok(timeout(Duration::from_secs(60), test(machine, host.clone(), contact)).await?)
    })
    .unwrap();
}

#[test]
fn servers_prove_who_they_are_and_clients_do_not() {
    on_a_server(|machine, server, contact| async move {
        let caller = Identity::from_seed([2; 32]);
        for (host, expected) in [
            (machine.client_host(local()), None),
            (machine.dialling_host(&caller, local()), Some(ServerId::of(&caller))),
        ] {
            let _stream = host.dial(&contact, Purpose::Calls).await.unwrap();
            let mut accepted = server.accept().await.unwrap();
            assert_eq!(accepted.peer, expected);
            assert_eq!(accepted.purpose().await.unwrap(), Purpose::Calls);
        }
    });
}

/// Linux finds no route for TCP to a multicast address, and sends nothing.
#[cfg(target_os = "linux")]
#[test]
fn with_no_route_to_a_guard_a_client_takes_its_other_address() {
    use shelf_net::roster::{House, Member, Network, found};
    on_a_server(|machine, _server, real| async move {
        let (steward, hour) = (Identity::from_seed([2; 32]), Duration::from_secs(3600));
        let network =
            Network::new(vec![Contact { id: ServerId::of(&steward), ..real }], hour, true);
        let contact = Contact { address: "[ff01::1]:9".parse().unwrap(), ..real };
        let member = Member {
            other_address: Some(real.address),
            ..Member::new(contact, House::Guard, [0; 8])
        };
        let pass = shelf_format::Pass::from_seed([0; 32]).key();
        let directory =
            Some(found(network, [&steward], &[member], pass, hour).unwrap().directory());
        assert!(machine.client_host(local()).dial(&contact, Purpose::Calls).await.is_err());
        machine
            .client_host(Reach { directory, ..local() })
            .dial(&contact, Purpose::Calls)
            .await
            .unwrap();
    });
}

#[test]
fn another_key_at_the_address_is_refused() {
    on_a_server(|machine, _server, contact| async move {
        let wanted = Contact { id: ServerId::of(&Identity::from_seed([3; 32])), ..contact };
        let result = machine.client_host(local()).dial(&wanted, Purpose::Calls).await;
        assert_eq!(result.err().unwrap().kind(), io::ErrorKind::InvalidData);
    });
}

#[test]
fn a_write_costs_its_length_and_one_record() {
    on_a_server(|machine, server, contact| async move {
        let mut stream = machine.client_host(local()).dial(&contact, Purpose::Calls).await.unwrap();
        let _accepted = server.accept().await.unwrap();
        for batch in [[0; 3000], crate::random()] {
            let before = machine.traffic().sent.get();
            stream.write_all(&batch).await.unwrap();
            assert_eq!(machine.traffic().sent.get() - before, 3000 + 22);
        }
    });
}

#[test]
#[cfg(target_os = "linux")]
fn a_stream_tells_whether_bytes_wait_in_the_system() {
    on_a_server(|machine, server, contact| async move {
        let client = machine.client_host(local());
        let mut near = client.dial(&contact, Purpose::Calls).await.unwrap();
        let mut far = server.accept().await.unwrap();
        far.purpose().await.unwrap();
        assert!(!far.stream.has_unread_bytes());
        near.write_u8(7).await.unwrap();
        while !far.stream.has_unread_bytes() {
            tokio::task::yield_now().await;
        }
        far.stream.read_u8().await.unwrap();
        assert!(!far.stream.has_unread_bytes());
    });
}

#[test]
#[cfg(target_os = "linux")]
fn a_peer_that_reads_nothing_still_acknowledges() {
    on_a_server(|machine, server, contact| async move {
        let client = machine.client_host(local());
        let mut near = client.dial(&contact, Purpose::Calls).await.unwrap();
        let (_far, span) = (server.accept().await.unwrap(), Duration::from_millis(300));
        while near.is_unacknowledged_for(span) != Some(true) {
            tokio::time::sleep(span).await;
        }
        while near.is_unacknowledged_for(span) != Some(false) {
            near.write_u8(7).await.unwrap();
            tokio::time::sleep(span / 10).await;
        }
    });
}

#[test]
fn held_batches_cross_whole_while_their_size_changes_and_the_end_is_seen() {
    on_a_server(|machine, server, contact| async move {
        let near = machine.client_host(local()).dial(&contact, Purpose::Calls).await.unwrap();
        let mut far = server.accept().await.unwrap();
        far.purpose().await.unwrap();
        let interval = Duration::from_millis(40);
        let exchange = async |mut stream: Box<dyn Stream>, from_bytes| {
            stream.hold_batches(from_bytes);
            for bytes in [320, 346_038, 27_117, 1, 519_012, 346_038] {
                let batch: Vec<u8> = (0..bytes).map(|n| (n % 251) as u8).collect();
                let mut received = vec![0; bytes];
                stream.begin_batch(Instant::now(), interval, bytes).unwrap();
                let (mut reader, mut writer) = tokio::io::split(&mut stream);
                let write = async { writer.write_all(&batch).await.and(writer.flush().await) };
                tokio::try_join!(write, reader.read_exact(&mut received)).unwrap();
                assert!(received == batch, "{bytes}");
            }
            stream
        };
        let (near, mut far) =
            tokio::join!(exchange(near, 0), exchange(far.stream, FAST_BATCH_BYTES));
        drop(near);
        assert_eq!(far.read_u8().await.unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
    });
}

#[test]
fn an_adopted_stream_runs_while_its_old_thread_is_stuck() {
    on_a_server(|machine, server, contact| async move {
        let client = machine.client_host(local());
        let mut near = client.dial(&contact, Purpose::Calls).await.unwrap();
        let mut far = server.accept().await.unwrap();
        far.purpose().await.unwrap();
        let (waiting, is_waiting) = oneshot::channel();
        let (done, result) = std::sync::mpsc::channel();
        server.spawn(Pool::Paced, async move {
            far.stream.adopt().unwrap();
            waiting.send(()).unwrap();
            done.send(far.stream.read_u8().await.unwrap()).unwrap();
        });
        is_waiting.await.unwrap();
        near.write_u8(7).await.unwrap();
        assert_eq!(result.recv_timeout(Duration::from_secs(30)), Ok(7));
    });
}

#[test]
fn silent_callers_do_not_shut_the_door() {
    crate::process::prepare();
    on_a_server(|machine, server, contact| async move {
        let mut silent = Vec::new();
        for _ in 0..=HANDSHAKES_MAX {
            silent.push(TcpStream::connect(contact.address).await.unwrap());
        }
        let _stream = machine.client_host(local()).dial(&contact, Purpose::Calls).await.unwrap();
        server.accept().await.unwrap();
        assert!(silent[0].read_u8().await.is_err());
    });
}

#[test]
fn a_port_in_use_is_explained() {
    on_a_server(|machine, _server, contact| async move {
        let result = machine.server_host(&Identity::from_seed([4; 32]), contact.address, local());
        assert!(result.err().unwrap().to_string().contains("the port is in use"));
    });
}
