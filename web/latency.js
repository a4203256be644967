// The latency chart, with the seconds in which data moved shaded.

import {$, clock, micros} from './show.js';

const SPAN_MIN_MS = 30_000;

const colour = (name) =>
  getComputedStyle(document.documentElement).getPropertyValue(`--${name}`).trim();

const SERIES = [
  ['p50_us', 'median', 'ok'],
  ['p99_us', 'p99', 'accent'],
  ['p999_us', 'p99.9', 'quiet'],
];

let seconds = [];

const shading = {
  id: 'shading',
  beforeDatasetsDraw({ctx, chartArea, scales: {x}}) {
    const pixel = (ms) =>
      Math.round(Math.min(Math.max(x.getPixelForValue(ms), chartArea.left), chartArea.right));
    ctx.save();
    for (const second of seconds) {
      if (!second.moving && !second.repairing) continue;
      const left = pixel(second.at_ms - 500);
      const wide = pixel(second.at_ms + 500) - left;
      ctx.fillStyle = colour(second.repairing ? 'repairing' : 'moving');
      ctx.globalAlpha = 0.15;
      ctx.fillRect(left, chartArea.top, wide, chartArea.height);
      ctx.globalAlpha = 1;
      ctx.fillRect(left, chartArea.top, wide, 3);
    }
    ctx.restore();
  },
};

Chart.defaults.color = colour('quiet');
Chart.defaults.borderColor = colour('line');
Chart.defaults.font.family = getComputedStyle(document.body).fontFamily;

const chart = new Chart($('#latency'), {
  type: 'line',
  data: {
    datasets: SERIES.map(([, label, name]) => ({
      label,
      data: [],
      borderColor: colour(name),
      backgroundColor: colour(name),
      borderWidth: 1.6,
      pointRadius: 0,
    })),
  },
  plugins: [shading],
  options: {
    animation: false,
    maintainAspectRatio: false,
    interaction: {mode: 'index', intersect: false},
    scales: {
      x: {
        type: 'linear',
        grid: {display: false},
        ticks: {callback: clock, maxTicksLimit: 7, maxRotation: 0, includeBounds: false},
      },
      y: {
        type: 'logarithmic',
        suggestedMin: 10,
        suggestedMax: 1000,
        afterBuildTicks: (axis) => {
          axis.ticks = axis.ticks.filter(({value}) => /^[13]0*$/.test(value));
        },
        ticks: {callback: micros},
      },
    },
    plugins: {
      legend: {position: 'bottom', labels: {boxWidth: 14, boxHeight: 2}},
      tooltip: {
        callbacks: {
          title: ([point]) => clock(point.parsed.x),
          label: (point) => `${point.dataset.label}: ${micros(point.parsed.y)}`,
        },
      },
    },
  },
});

export function showLatency(latest) {
  seconds = latest;
  if (seconds.length === 0) return;
  SERIES.forEach(([field], index) => {
    chart.data.datasets[index].data = seconds.map((second) => ({
      x: second.at_ms,
      y: second.requests ? second[field] : null,
    }));
  });
  const max = seconds.at(-1).at_ms;
  Object.assign(chart.options.scales.x, {min: Math.min(seconds[0].at_ms, max - SPAN_MIN_MS), max});
  chart.update();
}
