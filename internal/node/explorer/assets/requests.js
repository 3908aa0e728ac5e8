// Asking the node.

const READ_TIMEOUT = 35000; // a node may wait for a block before it says "not found"

/** Refusal is an answer other than success, in the node's own words. */
export class Refusal extends Error {
  /**
   * @param {string} detail
   * @param {string} code empty if a proxy has answered
   */
  constructor(detail, code) {
    super(detail);
    this.code = code;
  }
}

/**
 * get returns a successful response, or throws.
 * @param {string} path
 */
export async function get(path, timeout = READ_TIMEOUT) {
  // Blocks may be cached for weeks, and a test network at this address may have been replaced since.
  // The page shows what this node has, also while it is cut off.
  const url = path.startsWith('v1/') ? `${path}${path.includes('?') ? '&' : '?'}stale=true` : path;
  const response = await fetch(url, {cache: 'no-store', signal: AbortSignal.timeout(timeout)});
  if (response.ok) return response;
  const problem = await response.json().catch(() => ({}));
  throw new Refusal(problem.detail ?? `The answer was ${response.status}.`, problem.code ?? '');
}

/** @type {<T>(path: string, timeout?: number) => Promise<T>} */
export const getJSON = async (path, timeout) => (await get(path, timeout)).json();

/** @type {(from: number, to: number, timeout?: number) => Promise<Summaries>} */
export const getBlocks = (from, to, timeout) => getJSON(`v1/blocks?from=${Math.max(1, from)}&to=${to}`, timeout);

/** @type {(height: number, start: number, timeout?: number) => Promise<BlockPage>} */
export const getReceipts = (height, start, timeout) => getJSON(`v1/blocks/${height}/blobs?start=${start}`, timeout);
