//! The simulated world must itself behave as machines, TCP and disks do.

use std::{collections::BTreeSet, io::ErrorKind, time::Duration};

use shelf_net::{
    host::{Pool, Purpose, Stream},
    identity::{Identity, ServerId},
};
use shelf_sim::{
    Conditions, Machine, World,
    world::{SimDisk, Snapshot},
};
use shelf_store::Disk;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    sync::watch,
    time::{sleep, timeout},
};

const MINUTE: Duration = Duration::from_secs(60);

fn echo_server(world: &World) -> Machine {
    let machine = world.machine(Some(ServerId::of(&Identity::from_seed([1; 32]))));
    let host = machine.host();
    machine.host().spawn(Pool::Work, async move {
        while let Ok(mut accepted) = host.accept().await {
            host.spawn(Pool::Work, async move {
                accepted.purpose().await.unwrap();
                let (mut reader, mut writer) = tokio::io::split(accepted.stream);
                let _ = tokio::io::copy(&mut reader, &mut writer).await;
            });
        }
    });
    machine
}

async fn connected(world: &World) -> (Machine, Machine, Box<dyn Stream>) {
    let (server, client) = (echo_server(world), world.machine(None));
    let mut stream = client.host().dial(&server.contact(), Purpose::Calls).await.unwrap();
    assert_eq!(echo(&mut stream, 7).await, Ok(7));
    (server, client, stream)
}

async fn echo(stream: &mut Box<dyn Stream>, byte: u8) -> Result<u8, ErrorKind> {
    stream.write_u8(byte).await.map_err(|error| error.kind())?;
    let reply = timeout(MINUTE, stream.read_u8()).await.map_err(|_| ErrorKind::TimedOut)?;
    reply.map_err(|error| error.kind())
}

#[test]
fn one_seed_replays_a_run_and_another_differs() {
    let run = |seed| {
        World::run(seed, async |world| {
            world.set_conditions(Conditions { loss: 0.1, ..Conditions::default() });
            let server = echo_server(&world).contact();
            // Tokio wakes a watch channel's receivers in a random order.
            let (go, wait) = watch::channel(());
            let clients = (0..20).map(|byte| {
                let (client, mut wait) = (world.machine(None), wait.clone());
                let host = client.host();
                client.spawn(async move {
                    wait.changed().await.unwrap();
                    echo(&mut host.dial(&server, Purpose::Calls).await.unwrap(), byte).await
                })
            });
            let clients: Vec<_> = clients.collect();
            sleep(MINUTE).await;
            go.send_replace(());
            for (byte, client) in (0..).zip(clients) {
                assert_eq!(client.await, Some(Ok(byte)));
            }
            world.digest()
        })
    };
    assert!((0..10).all(|_| run(1) == run(1)));
    assert_ne!(run(1), run(2));
}

#[test]
fn a_kill_resets_and_refuses() {
    World::run(1, async |world| {
        let (server, client, mut stream) = connected(&world).await;
        let task = server.spawn(sleep(MINUTE));
        server.kill();
        assert_eq!(task.await, None);
        assert_eq!(echo(&mut stream, 1).await, Err(ErrorKind::ConnectionReset));
        let redial = client.host().dial(&server.contact(), Purpose::Calls).await;
        assert_eq!(redial.err().map(|error| error.kind()), Some(ErrorKind::ConnectionRefused));
    });
}

#[test]
fn a_power_loss_is_silent_until_the_machine_returns() {
    World::run(1, async |world| {
        let (server, _, mut stream) = connected(&world).await;
        server.power_off();
        assert_eq!(echo(&mut stream, 1).await, Err(ErrorKind::TimedOut));
        server.restart();
        assert_eq!(stream.read_u8().await.unwrap_err().kind(), ErrorKind::ConnectionReset);
    });
}

#[test]
fn pauses_and_cuts_delay_bytes_and_lose_none() {
    World::run(1, async |world| {
        let (server, client, mut stream) = connected(&world).await;
        let faults: [&dyn Fn(); 3] =
            [&|| server.pause(), &|| server.isolate(), &|| world.cut_one_way(&server, &client)];
        for (byte, fault) in (0..).zip(faults) {
            fault();
            assert_eq!(echo(&mut stream, byte).await, Err(ErrorKind::TimedOut));
            server.resume();
            server.heal();
            assert_eq!(stream.read_u8().await.unwrap(), byte);
        }
    });
}

#[test]
fn a_writer_waits_for_room_and_hears_of_a_crash() {
    World::run(1, async |world| {
        let (server, _, mut stream) = connected(&world).await;
        server.pause();
        let flood = vec![0; 2 * Conditions::default().buffer_bytes];
        let mut writing = std::pin::pin!(stream.write_all(&flood));
        assert!(timeout(MINUTE, &mut writing).await.is_err());
        server.kill();
        assert_eq!(writing.await.unwrap_err().kind(), ErrorKind::ConnectionReset);
    });
}

#[test]
fn a_dial_fails_unless_the_expected_server_answers() {
    World::run(1, async |world| {
        let mut contact = echo_server(&world).contact();
        contact.id = ServerId::of(&Identity::from_seed([2; 32]));
        assert!(world.machine(None).host().dial(&contact, Purpose::Calls).await.is_err());
    });
}

#[test]
fn taps_see_and_alter_bytes_until_dropped() {
    World::run(1, async |world| {
        let (_, client, mut stream) = connected(&world).await;
        let recording = world.record(move |packet| packet.from == client.id());
        let tap = world.tap(|packet| packet.bytes[0] += 1);
        assert_eq!(echo(&mut stream, 10).await, Ok(12));
        drop(tap);
        assert_eq!(echo(&mut stream, 20).await, Ok(20));
        let seen: Vec<_> = recording.take().into_iter().map(|p| (p.purpose, p.bytes)).collect();
        assert_eq!(seen, [(Some(Purpose::Calls), vec![10]), (Some(Purpose::Calls), vec![20])]);
    });
}

#[test]
fn a_power_loss_keeps_synced_writes_and_may_tear_the_rest() {
    World::run(1, async |world| {
        let mut outcomes = BTreeSet::new();
        for _ in 0..40 {
            let disk = SimDisk::new(Snapshot::blank(20_000), world.rng());
            disk.write_at(100, &[1; 9000]).unwrap();
            disk.sync().unwrap();
            disk.write_at(9100, &[2; 9000]).unwrap();
            disk.lose_power_in_sync(0, || ());
            assert!(disk.sync().is_err());
            let image = disk.snapshot().to_vec();
            assert_eq!(image[100..9100], [1; 9000]);
            outcomes.insert(BTreeSet::from_iter(image[9100..18_100].iter().copied()));
        }
        assert_eq!(outcomes, [[0].into(), [0, 2].into(), [2].into()].into());
    });
}
