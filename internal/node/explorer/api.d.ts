// The parts of the API's answers that the explorer reads. /openapi.json describes each field.

interface Status {
  name: string;
  role: 'validator' | 'follower';
  version: string;
  state: 'live' | 'filling' | 'syncing' | 'stalled';
  filling?: {whole_from: number; blocks_left: number; bytes_left: number; headers_left: number; remaining_seconds: number};
  reason?: string;
  cannot_commit?: string;
  no_room?: string;
  down?: string[];
  genesis_hash: string;
  height: number;
  earliest_height: number;
  hash: string;
  time: string;
  round: number;
  rounds_per_skip: number;
  proposer: string;
  voting: boolean;
  peers: number;
  upstream?: string;
  streams: number;
  stream_bytes: number;
  pending_blobs: number;
  offers: number;
  sync?: {target: number; blocks_per_second: number; remaining_seconds: number};
}

interface Member {
  name: string;
  key: string;
  voting_key?: string;
  bls_key?: string;
  power: number;
}

/** What a charter may change. The genesis has the first values. */
interface Terms {
  validators: Member[];
  max_blobs: number;
  block_bytes?: number;
  retention: string;
  operator: string;
}

interface Genesis extends Terms {
  chain_id: string;
  block_interval: string;
}

interface Charter extends Terms {
  number: number;
  from_height?: number;
  version?: number;
}

interface Proposal {
  id: string;
  changes: string[];
  approved: string[];
  lacking: string[];
  waits?: string;
}

interface Charters {
  in_force: Charter;
  pending?: Charter;
  proposals: Proposal[];
  rotations: string[];
}

interface Peer extends Member {
  state: 'up' | 'down' | 'unknown';
  since: string;
  region?: string;
  height?: number;
  version?: string;
}

interface Peers {
  reported_by?: string;
  validators: Peer[];
}

interface Volume {
  namespace: string;
  blobs: number;
  bytes: number;
}

interface Summary {
  height: number;
  hash: string;
  parent_hash: string;
  time: string;
  charter: number;
  proposer: string;
  round: number;
  commit_round: number;
  signers: number[];
  heard: number[];
  missed: number[];
  blobs: number;
  bytes: number;
  namespaces: number;
  largest: Volume[];
}

interface Summaries {
  blocks: Summary[];
  older?: number;
  namespaces?: Volume[];
}

/** What the receipts of a blob and of a payload share. */
interface Saved {
  height: number;
  namespace: string;
  commitment: string;
  size: number;
  expires_at: string;
}

interface Receipt extends Saved {
  index: number;
  manifest?: boolean;
  epoch?: number;
  number?: number;
}

interface StreamPosition {
  epoch: number;
  next: number;
}

interface ProvenPayload extends Saved {
  manifest_receipt: Receipt;
  pieces: Receipt[];
}

interface Page {
  receipts: Receipt[];
}

interface BlockPage {
  receipts: Receipt[];
  blobs: number;
}

interface Registration {
  name: string;
  writers: string[];
  share: number;
}

interface Namespaces {
  namespaces: Registration[];
}

interface Usage {
  blobs: number;
  bytes: number;
  blobs_per_second: number;
  share_used?: number;
  saved: number;
  wait_p50_seconds: number;
  wait_p99_seconds: number;
  refusals: Record<string, number>;
}

interface NamespaceStatus extends Registration {
  registered: boolean;
  ordered?: boolean;
  usage: Usage;
}
