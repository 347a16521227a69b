//! Our records are held to rustls's own, which is what version 0.8 has at the other end.

use std::{
    io::IoSlice,
    pin::Pin,
    task::{Context, Poll},
};

use rand::{Rng, SeedableRng, rngs::StdRng};
use rustls::server::ServerConnectionData;
use tokio::io::{
    AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream, ReadBuf, duplex,
};
use tokio_rustls::{TlsAcceptor, TlsConnector, client::TlsStream};

use super::{
    records::{OVERHEAD_BYTES, TEXT_BYTES_MAX},
    *,
};

/// One end of a pipe in memory.
struct Pipe(DuplexStream);

impl Stream for Pipe {
    fn adopt(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl AsyncRead for Pipe {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_read(cx, buf)
    }
}

impl AsyncWrite for Pipe {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(cx, buf)
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(cx)
    }
}

fn server() -> (Contact, Listener) {
    let identity = Identity::from_seed([1; 32]);
    let contact = Contact { id: ServerId::of(&identity), address: ([127, 0, 0, 1], 1).into() };
    (contact, Listener::new(credentials(&identity)))
}

/// Our listener, and rustls as its caller, on a pipe that holds `pipe_bytes`.
async fn called_by_rustls(
    pipe_bytes: usize,
) -> (Secured<Pipe, ServerConnectionData>, TlsStream<DuplexStream>) {
    let ((contact, listener), (near, far)) = (server(), duplex(pipe_bytes));
    let connector = TlsConnector::from(Arc::new(dialler(contact.id, None)));
    let call = connector.connect(contact.address.ip().into(), far);
    let ((ours, _), theirs) = tokio::try_join!(listener.shake_hands(Pipe(near)), call).unwrap();
    (ours, theirs)
}

/// Sends seeded bytes in writes and reads of all sizes.
async fn carry(
    rng: &mut StdRng,
    from: &mut (impl AsyncWrite + Unpin),
    to: &mut (impl AsyncRead + Unpin),
) {
    let mut size = || 1 + (rng.random_range(0..200_000) >> rng.random_range(0..16));
    let (bytes, read_bytes, cut) = (size(), size(), size());
    let sent = Vec::from_iter((0..bytes).map(|at: usize| (at % 251) as u8));
    let write = async {
        let (first, second) = sent.split_at(cut.min(bytes));
        let count = from.write_vectored(&[first, &[], second].map(IoSlice::new)).await?;
        from.write_all(&sent[count..]).await.and(from.flush().await)
    };
    let mut received = vec![0; bytes];
    let read = async {
        for piece in received.chunks_mut(read_bytes) {
            to.read_exact(piece).await?;
        }
        Ok(())
    };
    tokio::try_join!(write, read).unwrap();
    assert!(received == sent);
}

#[tokio::test]
async fn bytes_cross_to_and_from_a_rustls_caller_while_either_end_changes_its_keys() {
    let mut rng = StdRng::seed_from_u64(1);
    for pipe_bytes in [64, 1448, 20_000, 1 << 20] {
        let (mut ours, mut theirs) = called_by_rustls(pipe_bytes).await;
        ours.records.key_life = 5;
        for round in 0..40 {
            if round % 7 == 3 {
                theirs.get_mut().1.refresh_traffic_keys().unwrap();
            }
            carry(&mut rng, &mut theirs, &mut ours).await;
            carry(&mut rng, &mut ours, &mut theirs).await;
        }
        ours.shutdown().await.unwrap();
        assert_eq!(theirs.read(&mut [0]).await.unwrap(), 0);
        theirs.shutdown().await.unwrap();
        assert_eq!(ours.read(&mut [0]).await.unwrap(), 0);
    }
}

#[tokio::test]
async fn they_cross_to_and_from_a_rustls_listener_which_learns_who_dialled() {
    let ((contact, listener), (near, far)) = (server(), duplex(5000));
    let (caller, mut rng) = (Identity::from_seed([2; 32]), StdRng::seed_from_u64(2));
    let call = dial(&contact, Some(credentials(&caller)), Pipe(near));
    let (mut ours, mut theirs) =
        tokio::try_join!(call, TlsAcceptor::from(listener.0).accept(far)).unwrap();
    let key = &theirs.get_ref().1.peer_certificates().unwrap()[0];
    assert_eq!(id_of(key).unwrap(), ServerId::of(&caller));
    for _ in 0..20 {
        carry(&mut rng, &mut ours, &mut theirs).await;
        theirs.get_mut().1.refresh_traffic_keys().unwrap();
        carry(&mut rng, &mut theirs, &mut ours).await;
    }
}

/// What `ours` puts on the pipe for one write of `bytes`.
async fn wire_bytes(
    ours: &mut Secured<Pipe, ServerConnectionData>,
    theirs: &mut TlsStream<DuplexStream>,
    bytes: usize,
) -> usize {
    ours.write_all(&vec![0; bytes]).await.unwrap();
    theirs.get_mut().0.read(&mut vec![0; 1 << 20]).await.unwrap()
}

#[tokio::test]
async fn a_write_makes_as_few_records_as_can_hold_it() {
    let (mut ours, mut theirs) = called_by_rustls(1 << 20).await;
    for bytes in [1, TEXT_BYTES_MAX, TEXT_BYTES_MAX + 1, 65_537, 519_012] {
        let due = bytes + bytes.div_ceil(16_384) * 22;
        assert_eq!(wire_bytes(&mut ours, &mut theirs, bytes).await, due);
    }
}

#[tokio::test]
async fn a_key_is_changed_at_the_end_of_its_life_and_when_the_other_end_asks() {
    let (mut ours, mut theirs) = called_by_rustls(1 << 20).await;
    assert_eq!(ours.records.key_life, 1 << 24);
    ours.records.key_life = 3;
    let (plain, changing) = (1 + OVERHEAD_BYTES, 6 + 2 * OVERHEAD_BYTES);
    for due in [plain, plain, changing, plain, changing] {
        assert_eq!(wire_bytes(&mut ours, &mut theirs, 1).await, due);
    }
    ours.records.key_life = 100;
    theirs.get_mut().1.refresh_traffic_keys().unwrap();
    theirs.write_u8(7).await.unwrap();
    ours.read_u8().await.unwrap();
    for due in [changing, plain] {
        assert_eq!(wire_bytes(&mut ours, &mut theirs, 1).await, due);
    }
}

/// What our end reads, and why it stops, if `tamper` has its way with the records of two words.
async fn read_after(tamper: impl FnOnce([Vec<u8>; 2]) -> Vec<u8>) -> (Vec<u8>, io::ErrorKind) {
    let (mut ours, theirs) = called_by_rustls(1 << 20).await;
    let (mut pipe, mut connection) = theirs.into_inner();
    let records = [b"one", b"two"].map(|word| {
        let mut record = Vec::new();
        io::Write::write_all(&mut connection.writer(), word).unwrap();
        connection.write_tls(&mut record).unwrap();
        record
    });
    pipe.write_all(&tamper(records)).await.unwrap();
    drop(pipe);
    let mut read = Vec::new();
    let error = ours.read_to_end(&mut read).await.unwrap_err();
    assert_eq!(ours.read_u8().await.unwrap_err().kind(), error.kind());
    (read, error.kind())
}

#[tokio::test]
async fn a_record_that_is_changed_repeated_dropped_or_cut_off_ends_the_connection() {
    use io::ErrorKind::{InvalidData, UnexpectedEof};
    assert_eq!(read_after(|it| it.concat()).await, (b"onetwo".to_vec(), UnexpectedEof));
    let repeat = |[one, two]: [Vec<u8>; 2]| [one.clone(), one, two].concat();
    assert_eq!(read_after(repeat).await, (b"one".to_vec(), InvalidData));
    assert_eq!(read_after(|[_, two]| two).await, (Vec::new(), InvalidData));
    for header in [[23, 3, 3, 0, 0], [23, 3, 3, 0x40, 18], [21, 3, 3, 0, 2]] {
        let insert = |[one, two]: [Vec<u8>; 2]| [one, header.to_vec(), two].concat();
        assert_eq!(read_after(insert).await, (b"one".to_vec(), InvalidData));
    }
    for at in 0..3 + OVERHEAD_BYTES {
        let flip = |mut records: [Vec<u8>; 2]| {
            records[1][at] ^= 1;
            records.concat()
        };
        assert_eq!(read_after(flip).await.0, b"one");
        let cut = |[one, two]: [Vec<u8>; 2]| [&one, &two[..at]].concat();
        assert_eq!(read_after(cut).await, (b"one".to_vec(), UnexpectedEof));
    }
}

#[tokio::test]
async fn a_caller_that_only_changes_its_key_is_cut_off() {
    let (mut ours, mut theirs) = called_by_rustls(1 << 20).await;
    let (pipe, connection) = theirs.get_mut();
    let mut records = Vec::new();
    for _ in 0..33 {
        connection.refresh_traffic_keys().unwrap();
        connection.write_tls(&mut records).unwrap();
    }
    pipe.write_all(&records).await.unwrap();
    drop(theirs);
    assert_eq!(ours.read_u8().await.unwrap_err().kind(), io::ErrorKind::InvalidData);
}

#[tokio::test]
async fn nonsense_in_place_of_a_handshake_is_refused_without_waiting_for_more() {
    let endless_hello = [&[22, 3, 1, 0, 4, 1, 0, 0xff, 0][..], &[22, 3, 1, 0, 1, 0].repeat(2000)];
    for (nonsense, gets_alert) in [
        (b"SSH-2.0".to_vec(), true),
        (vec![22, 3, 1, 0, 4, 1, 0, 0, 0], true),
        (vec![22, 3, 1, 0x30, 0], false),
        (endless_hello.concat(), false),
    ] {
        let ((_, listener), (near, mut far)) = (server(), duplex(1 << 20));
        far.write_all(&nonsense).await.unwrap();
        let error = listener.accept(Pipe(near)).await.err().unwrap();
        assert_eq!(error.kind(), io::ErrorKind::InvalidData);
        assert_eq!(far.read_u8().await.ok(), gets_alert.then_some(21));
    }
}

#[tokio::test]
async fn a_hello_is_answered_however_it_is_cut_and_no_damage_to_it_does_harm() {
    let ((contact, listener), mut rng) = (server(), StdRng::seed_from_u64(3));
    let (config, name) = (dialler(contact.id, None).into(), contact.address.ip().into());
    let mut hello = Vec::new();
    rustls::ClientConnection::new(config, name).unwrap().write_tls(&mut hello).unwrap();
    for round in 0..1000 {
        let record =
            |piece: &[u8]| [&hello[..3], &(piece.len() as u16).to_be_bytes(), piece].concat();
        let pieces = hello[5..].chunks(2 + (rng.random_range(0..1500) >> rng.random_range(0..9)));
        let mut sent = Vec::from_iter(pieces.flat_map(record));
        let damages = round % 4;
        for _ in 0..damages {
            let at = rng.random_range(0..sent.len()) >> rng.random_range(0..9);
            sent[at] = [0, 1, 20, 21, 23, rng.random()][rng.random_range(0..6)];
        }
        let (near, mut far) = duplex(1 << 20);
        far.write_all(&sent).await.unwrap();
        far.shutdown().await.unwrap();
        assert!(listener.accept(Pipe(near)).await.is_err());
        assert!(damages > 0 || far.read_u8().await.unwrap() == 22);
    }
}
