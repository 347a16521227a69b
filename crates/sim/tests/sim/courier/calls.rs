//! The calls between servers: bounds, suspicion and recovery.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use shelf_net::{
    host::{Pool, Purpose},
    identity::{Identity, ServerId},
    rpc::{BACKGROUND_CONNECTIONS_MAX, BODY_BYTES_MAX, Call, CallError, Peers, Router},
};
use shelf_sim::{Machine, World};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::sleep,
};

const SECOND: Duration = Duration::from_secs(1);

/// Answered with `.1` zeros after `.0`.
#[derive(Serialize, Deserialize)]
struct Zeros(Duration, usize);

#[derive(Serialize, Deserialize)]
struct Unknown(Bytes);

impl Call for Zeros {
    const KIND: u8 = 200;
    type Reply = Bytes;
}

impl Call for Unknown {
    const KIND: u8 = 201;
    type Reply = ();
}

fn machine(world: &World) -> Machine {
    let seed = world.random_bytes(32)[..].try_into().unwrap();
    world.machine(Some(ServerId::of(&Identity::from_seed(seed))))
}

fn caller(world: &World) -> Peers {
    let machine = machine(world);
    Peers::new(machine.host(), machine.contact().id)
}

fn serve(machine: &Machine) {
    serve_with(machine, Router::new());
}

pub fn serve_with(machine: &Machine, mut router: Router) {
    router.route::<Zeros>(async |_, Zeros(delay, len)| {
        sleep(delay).await;
        vec![0; len].into()
    });
    let (router, host) = (Arc::new(router), machine.host());
    machine.host().spawn(Pool::Work, async move {
        while let Ok(mut accepted) = host.accept().await {
            if accepted.purpose().await.is_ok() {
                let peer = accepted.peer.unwrap();
                host.spawn(Pool::Work, router.clone().serve(host.clone(), accepted.stream, peer));
            }
        }
    });
}

fn server(world: &World) -> Machine {
    let server = machine(world);
    serve(&server);
    server
}

async fn zeros(peers: &Peers, to: &Machine, len: usize) -> Result<usize, CallError> {
    Ok(peers.call(&to.contact(), &Zeros(Duration::ZERO, len), SECOND).await?.len())
}

#[test]
fn a_thousand_calls_share_one_connection_that_closes_when_idle() {
    World::run(1, async |world| {
        let (peers, server) = (caller(&world), server(&world));
        let replies = join_all((0..1000).map(|len| zeros(&peers, &server, len))).await;
        assert!(replies.into_iter().eq((0..1000).map(Ok)));
        assert_eq!(peers.connections(), 1);
        sleep(70 * SECOND).await;
        assert_eq!(peers.connections(), 0);
        assert!(!peers.is_suspect(&server.contact().id));
    });
}

#[test]
fn bad_calls_fail_alone() {
    World::run(2, async |world| {
        let (peers, server) = (caller(&world), server(&world));
        let unknown =
            async |len| peers.call(&server.contact(), &Unknown(vec![0; len].into()), SECOND).await;
        assert_eq!(unknown(1).await, Err(CallError::Unsupported));
        assert_eq!(unknown(BODY_BYTES_MAX).await, Err(CallError::TooLarge));
        assert_eq!(zeros(&peers, &server, BODY_BYTES_MAX).await, Err(CallError::TooLarge));
        assert_eq!(zeros(&peers, &server, 1).await, Ok(1));
    });
}

#[test]
fn a_slow_call_raises_no_suspicion() {
    World::run(3, async |world| {
        let (peers, to) = (caller(&world), server(&world).contact());
        let watch = async {
            for _ in 0..300 {
                sleep(SECOND / 10).await;
                assert!(!peers.is_suspect(&to.id));
            }
        };
        let slow = peers.call(&to, &Zeros(const { Duration::from_secs(30) }, 1), 60 * SECOND);
        assert!(tokio::join!(biased; slow, watch).0.is_ok());
    });
}

#[test]
fn a_lost_peer_is_suspect_until_it_is_back_with_no_call_to_tell() {
    let restart = |machine: &Machine| {
        machine.restart();
        serve(machine);
    };
    let faults: [[fn(&Machine); 2]; 4] = [
        [Machine::pause, Machine::resume],
        [Machine::isolate, Machine::heal],
        [Machine::kill, restart],
        [Machine::power_off, restart],
    ];
    for ([fail, mend], seconds) in faults.into_iter().flat_map(|fault| [(fault, 2), (fault, 100)]) {
        World::run(4, async |world| {
            let (peers, server) = (caller(&world), server(&world));
            let is_suspect_after = async |seconds| {
                for _ in 0..seconds {
                    peers.is_suspect(&server.contact().id);
                    sleep(SECOND).await;
                }
                peers.is_suspect(&server.contact().id)
            };
            zeros(&peers, &server, 1).await.unwrap();
            fail(&server);
            zeros(&peers, &server, 1).await.unwrap_err();
            assert!(is_suspect_after(1).await && is_suspect_after(seconds).await);
            mend(&server);
            assert!(!is_suspect_after(20).await);
            assert_eq!(zeros(&peers, &server, 1).await, Ok(1));
        });
    }
}

#[test]
fn a_peer_that_drips_is_suspect() {
    World::run(5, async |world| {
        let (peers, dripper) = (caller(&world), machine(&world));
        let host = dripper.host();
        dripper.host().spawn(Pool::Work, async move {
            let mut stream = host.accept().await.unwrap().stream;
            let mut bytes = [0, 128, 0, 0, 1, 0, 0, 0].into_iter().chain(std::iter::repeat(0));
            while stream.write_u8(bytes.next().unwrap()).await.is_ok() {
                sleep(SECOND / 100).await;
            }
        });
        assert_eq!(zeros(&peers, &dripper, 1).await, Err(CallError::TimedOut));
        sleep(SECOND).await;
        assert!(peers.is_suspect(&dripper.contact().id));
    });
}

#[test]
fn peers_that_flood_and_never_read_starve_nobody() {
    World::run(6, async |world| {
        let server = server(&world);
        let body = shelf_net::wire::encode(&Zeros(10 * SECOND, 1));
        let frame = [&[body.len() as u8, 0, 0, 0, 0, 0, 0, 0, Zeros::KIND][..], &body].concat();
        let mut floods = Vec::new();
        for _ in 0..40 {
            let host = machine(&world).host();
            floods.push(host.dial(&server.contact(), Purpose::Calls).await.unwrap());
            floods.last_mut().unwrap().write_all(&frame.repeat(600)).await.unwrap();
        }
        assert_eq!(zeros(&caller(&world), &server, 1).await, Ok(1));
        let mut refusal = [0; 9];
        floods[0].read_exact(&mut refusal).await.unwrap();
        assert_eq!(refusal, [0, 0, 0, 0, 0, 0, 0, 0, 1]);
    });
}

#[test]
fn strangers_together_are_owed_only_so_many_bytes() {
    World::run(8, async |world| {
        let server = machine(&world);
        serve_with(&server, Router::new().for_strangers());
        let body = shelf_net::wire::encode(&Zeros(Duration::ZERO, 2 << 20));
        let frame = [&[body.len() as u8, 0, 0, 0, 0, 0, 0, 0, Zeros::KIND][..], &body].concat();
        let (mut streams, mut owed) = (Vec::new(), 0);
        for _ in 0..40 {
            let host = machine(&world).host();
            let mut stream = host.dial(&server.contact(), Purpose::Calls).await.unwrap();
            stream.write_all(&frame).await.unwrap();
            owed += stream.read_u32_le().await.unwrap();
            streams.push(stream);
        }
        assert!((16 << 20..35 << 20).contains(&owed), "{owed}");
    });
}

#[test]
fn the_pool_keeps_its_bound() {
    World::run(7, async |world| {
        let peers = caller(&world).background();
        for _ in 0..BACKGROUND_CONNECTIONS_MAX / 100 + 2 {
            let servers: Vec<_> = (0..100).map(|_| server(&world)).collect();
            let replies = join_all(servers.iter().map(|server| zeros(&peers, server, 1))).await;
            assert!(replies.iter().all(Result::is_ok));
        }
        assert_eq!(peers.connections(), BACKGROUND_CONNECTIONS_MAX);
    });
}
