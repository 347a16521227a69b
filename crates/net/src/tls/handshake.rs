//! Carries rustls's handshake over a stream, and takes over the keys that it has agreed.

use std::{io, ops::Deref};

use rustls::{
    CommonState, Error, ExtractedSecrets,
    client::{ClientConnectionData, UnbufferedClientConnection},
    kernel::KernelConnection,
    server::{ServerConnectionData, UnbufferedServerConnection},
    unbuffered::{ConnectionState, UnbufferedConnectionCommon, UnbufferedStatus},
};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use super::{
    invalid,
    records::{HEADER_BYTES, Records, body_bytes},
};

/// The most that either end may send before the keys are agreed. Ours send under 2 KB.
const HANDSHAKE_BYTES_MAX: usize = 8 * 1024;

/// What rustls offers for each end, under one name.
pub(super) trait End: Deref<Target = UnbufferedConnectionCommon<Self::Data>> {
    type Data;

    fn process<'a>(&'a mut self, heard: &'a mut [u8]) -> UnbufferedStatus<'a, 'a, Self::Data>;

    fn into_keys(self) -> Result<(ExtractedSecrets, KernelConnection<Self::Data>), Error>;
}

macro_rules! impl_end {
    ($connection:ty, $data:ty) => {
        impl End for $connection {
            type Data = $data;

            fn process<'a>(&'a mut self, heard: &'a mut [u8]) -> UnbufferedStatus<'a, 'a, $data> {
                self.process_tls_records(heard)
            }

            fn into_keys(self) -> Result<(ExtractedSecrets, KernelConnection<$data>), Error> {
                self.dangerous_into_kernel_connection()
            }
        }
    };
}

impl_end!(UnbufferedClientConnection, ClientConnectionData);
impl_end!(UnbufferedServerConnection, ServerConnectionData);

/// Shakes hands, and reads no byte beyond the handshake's last record.
pub(super) async fn run<E: End>(
    end: &mut E,
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
) -> io::Result<()> {
    let (mut heard, mut heard_bytes) = (Vec::new(), 0);
    // A header is shown to rustls before its body is waited for, so that nonsense is refused at once.
    let mut body_due = None;
    loop {
        let mut reply = Vec::new();
        let outcome = advance(end, &mut heard, &mut reply);
        if outcome.is_err() && state(end).wants_write() {
            // It has an alert that says why.
            let _ = advance_once(end, &mut heard, &mut reply);
        }
        let sent = async { stream.write_all(&reply).await.and(stream.flush().await) }.await;
        outcome.map_err(invalid).and(sent)?;
        if !state(end).is_handshaking() {
            return Ok(());
        }
        let (start, count) = (heard.len(), body_due.unwrap_or(HEADER_BYTES));
        heard_bytes += count;
        if heard_bytes > HANDSHAKE_BYTES_MAX {
            return Err(invalid(Error::PeerSentOversizedRecord));
        }
        heard.resize(start + count, 0);
        stream.read_exact(&mut heard[start..]).await?;
        body_due = if body_due.is_some() { None } else { body_bytes(&heard[start..]) };
    }
}

/// The records of a connection whose handshake has [`run`].
pub(super) fn finish<E: End>(end: E) -> io::Result<Records<E::Data>> {
    let (secrets, schedule) = end.into_keys().map_err(invalid)?;
    Records::new(secrets, schedule).map_err(invalid)
}

fn state<E: End>(end: &E) -> &CommonState {
    end
}

/// Lets rustls take all that it can of `heard`, and adds to `reply` what it has to say.
fn advance(end: &mut impl End, heard: &mut Vec<u8>, reply: &mut Vec<u8>) -> Result<(), Error> {
    while advance_once(end, heard, reply)? {}
    Ok(())
}

/// Says whether there is more to do before the next read.
fn advance_once(
    end: &mut impl End,
    heard: &mut Vec<u8>,
    reply: &mut Vec<u8>,
) -> Result<bool, Error> {
    let UnbufferedStatus { discard, state } = end.process(heard);
    let has_more = match state? {
        ConnectionState::EncodeTlsData(mut record) => {
            let mut room = [0; HANDSHAKE_BYTES_MAX];
            let count = record.encode(&mut room).map_err(|_| Error::EncryptError)?;
            reply.extend_from_slice(&room[..count]);
            true
        }
        ConnectionState::TransmitTlsData(records) => {
            records.done();
            true
        }
        ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_) => false,
        _ => return Err(Error::HandshakeNotComplete),
    };
    heard.drain(..discard);
    Ok(has_more)
}
