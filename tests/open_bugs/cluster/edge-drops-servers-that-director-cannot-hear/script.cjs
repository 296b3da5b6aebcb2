const { c, control, start, player, serving, longestFreeze, heard, sleep, now, need, end } = require('../lib/find.cjs');
(async () => {
  await start({ edges: 2, streams: 3 });
  const ada = player('ada', 7);
  await ada.open(1000); await sleep(3);
  const { stream } = serving(ada), director = await c.elected();
  need(stream && director, 'it did not play');
  // Only the control link is cut. Edges reach every stream server throughout.
  if (!control) c.cut([director], c.all('stream').filter(id => id !== stream), 60);
  await sleep(5);
  need(longestFreeze(ada, now() - 4000) < 500, 'it stalled before the kill');
  const t = now(); await c.kill(stream); await sleep(15);
  const freeze = longestFreeze(ada, t), causes = new Set(heard(ada, 'refused').map(e => e.m.cause));
  end(freeze > 3000 ? 1 : 0, `the screen stood for ${freeze} ms of the 15 s after the kill; refusals: ${[...causes].join() || 'none'}`);
})();
